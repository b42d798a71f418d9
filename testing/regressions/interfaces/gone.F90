! Adds a field whose memory is gone by the first save. Prints the status, and the wrong cells in the checkpoint.
! With -DCOPY that memory is the compiler's copy of a component. With -DMOVED the field has moved since.
module gone_fields
  use sheaf
  use iso_fortran_env
  implicit none
contains
  subroutine register(layout, field)
    type(sheaf_layout), intent(inout) :: layout
    real(real64), target :: field(:)
    call layout%add("t", field)
  end subroutine
end module

program gone
  use gone_fields
  implicit none
  integer, parameter :: n = 1000
  type cell
    real(real64) :: t = 0, q = 0
  end type
  type fields
    real(real64), allocatable :: t(:)
  end type
  type(cell), target :: cells(n)
  type(fields), target :: state, next, work(100)
  real(real64), save, target :: stored(n)
  real(real64), save, target :: fixed(n)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, check
  integer :: i, status, ignored
  integer(int64) :: number = 1

  call sheaf_join(job, status)
  ! The last of these lie side by side, and the field after them.
  do i = 1, size(work)
    allocate(work(i)%t(n))
  end do
  allocate(state%t(n), next%t(n), source=0.0_real64)
  call check%add("t", stored)
#ifdef COPY
  call register(layout, cells%t)
#elif defined MOVED
  call register(layout, state%t)
#else
  call register(layout, fixed)
#endif
  fixed = 1
  cells%t = 1
  next%t = 1
#ifdef MOVED
  ! The allocator joins the field's memory to this, and so writes nothing into it.
  call move_alloc(state%t, work(1)%t)
  call move_alloc(next%t, state%t)
  deallocate(work(100)%t, work(1)%t)
#else
  state%t(:) = next%t
#endif
  call sheaf_save(job, "sea", number, layout, status)
  stored = 1
  if (status == SHEAF_OK) call sheaf_load(job, "sea", number, check, ignored)
  print *, status, count(stored /= 1)
  call sheaf_leave(job, status)
end program
