! A model with two time levels, which adds the current one just before each call.
! Prints the status of three saves and a load.
program model
  use, intrinsic :: iso_fortran_env
  use sheaf
  implicit none
  real(real64), save, target :: t(100, 2)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer(int64) :: step
  integer :: statuses(4), now

  call sheaf_join(job, statuses(1))
  if (statuses(1) /= SHEAF_OK) error stop sheaf_last_error()
  now = 2
  do step = 1, 3
#ifndef ONE_LEVEL
    now = 3 - now
#endif
    t(:, now) = step
    call layout%add("t", t(:, now), shape=[100], start=[1])
    call sheaf_save(job, "restart", step, layout, statuses(step))
    if (statuses(step) /= SHEAF_OK) write(error_unit, *) sheaf_last_error()
  end do

  step = 0
  call layout%add("t", t(:, now), shape=[100], start=[1])
  call sheaf_load(job, "restart", step, layout, statuses(4))
  print *, statuses
  call sheaf_leave(job, statuses(1))
end program
