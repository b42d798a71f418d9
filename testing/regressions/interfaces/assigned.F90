! Each step assigns a value of the same shape to a field, by which Fortran reallocates nothing.
! For each save it prints the status, and how many of the checkpoint's cells are not the model's.
program assigned
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use sheaf
  implicit none
#ifdef PLAIN
  real(real64), save, target :: t(40, 25)
#else
  real(real64), allocatable, target :: t(:, :)
#endif
  real(real64), save, target :: stored(40, 25)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, check
  integer(int64) :: step, number
  integer :: status, loaded

#ifndef PLAIN
  allocate (t(40, 25))
#endif
  call random_number(t)
  call sheaf_join(job, status)
  if (status /= SHEAF_OK) error stop
  call layout%add("t", t, shape=[40, 25], start=[1, 1])
  call check%add("t", stored)
  do step = 1, 4
    call advect(t)
    call sheaf_save(job, "air", step, layout, status)
    number = step
    stored = t
    if (status == SHEAF_OK) call sheaf_load(job, "air", number, check, loaded)
    print *, status, count(stored /= t)
  end do
  call sheaf_leave(job, status)

contains

  subroutine advect(field)
#ifdef PLAIN
    real(real64), intent(inout) :: field(:, :)
#else
    real(real64), allocatable, intent(inout) :: field(:, :)
#endif
    real(real64) :: old(40, 25)
    old = field
    field = cshift(old, 1)
  end subroutine
end program
