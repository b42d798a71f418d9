! Adds ones in five ways, outside add_fields. For each it prints the status of a save, the wrong cells in the checkpoint,
! and whether the message names SAVE. With -DSAVED the variables have that attribute, and no copy is made.
#ifdef SAVED
#define LIFETIME save
#else
#define LIFETIME
#endif
module ways
  use sheaf
  implicit none
  real(8), target :: of_thread(3)
  !$omp threadprivate(of_thread)
contains
  subroutine register(layout, field)
    type(sheaf_layout), intent(inout) :: layout
    real(8), target :: field(:)
    call layout%add("t", field)
  end subroutine

  subroutine add_small_local(layout)
    type(sheaf_layout), intent(inout) :: layout
    real(8), target :: levels(3)
    LIFETIME
    levels = 1
    call layout%add("t", levels)
  end subroutine

  subroutine add_scalar_local(layout)
    type(sheaf_layout), intent(inout) :: layout
    real(8), target :: time
    LIFETIME
    time = 1
    call layout%add("t", time)
  end subroutine
end module

program model
  use omp_lib
  use ways
  implicit none
  type cell
    real(8) :: t, q
  end type
  type(cell), target :: cells(3)
  real(8), target :: plain(3)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layouts(5)
  integer :: status
  integer(8) :: way
  LIFETIME

  call sheaf_join(job, status)
  cells = cell(0, 0)
  call add_scalar_local(layouts(1))
  call add_small_local(layouts(2))
#ifdef SAVED
  call register(layouts(3), plain)
#else
  call register(layouts(3), cells%t)
#endif
  call layouts(4)%add("t", plain)
  cells%t = 1
  plain = 1
  ! glibc keeps such a variable at the top of its thread's stack.
  !$omp parallel num_threads(2)
  of_thread = 1
  if (omp_get_thread_num() == 1) call layouts(5)%add("t", of_thread)
  !$omp end parallel

  do way = 1, size(layouts)
    call sheaf_save(job, "sea", way, layouts(way), status)
    call report()
  end do
  call sheaf_leave(job, status)

contains

  subroutine report()
    type(sheaf_layout) :: check
    real(8), save, target :: stored(3)
    logical :: names_save
    integer :: loaded
    integer(8) :: number
    names_save = index(sheaf_last_error(), "SAVE") > 0
    stored = 1
    if (status == SHEAF_OK) then
      if (way == 1) call check%add("t", stored(1))
      if (way > 1) call check%add("t", stored)
      stored(:merge(1, 3, way == 1)) = 0
      number = way
      call sheaf_load(job, "sea", number, check, loaded)
    end if
    print *, status, count(stored /= 1), merge(1, 0, names_save)
  end subroutine
end program
