! Adds a lasting copy of a component of its cells through a procedure of its own, saves, and counts the wrong cells in the checkpoint.
! With -DPOINTER that procedure takes a pointer to the component itself.
module fields
  use sheaf
  use iso_fortran_env
  implicit none
contains
  subroutine register(layout, field)
    type(sheaf_layout), intent(inout) :: layout
#ifdef POINTER
    real(real64), pointer, intent(in) :: field(:)
#else
    real(real64), target :: field(:)
#endif
    call layout%add("t", field)
  end subroutine
end module

program passed_on
  use fields
  implicit none
  integer, parameter :: n = 1000
  type cell
    real(real64) :: t = 0, q = 0
  end type
  type(cell), save, target :: cells(n)
  real(real64), save, target :: stored(n), copy(n)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, check
  integer :: i, status
  integer(int64) :: newest = 0

  call sheaf_join(job, status)
#ifdef POINTER
  call register(layout, cells%t)
#else
  call register(layout, copy)
#endif
  cells%t = [(i, i = 1, n)]
  copy = cells%t
  call sheaf_save(job, "sea", 1_int64, layout, status)
  stored = cells%t
  if (status == SHEAF_OK) then
    call check%add("t", stored)
    call sheaf_load(job, "sea", newest, check, status)
  end if
  print *, status, count(stored /= cells%t)
  call sheaf_leave(job, status)
end program
