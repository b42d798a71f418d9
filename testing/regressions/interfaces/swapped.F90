! A model that adds its field, takes a step whose result it swaps in with move_alloc, and saves.
! If that is refused, it saves as the error says. Prints the status, and how many cells a load gets wrong.
program model
  use, intrinsic :: iso_fortran_env
  use sheaf
  implicit none
  real(real64), allocatable, target :: t(:), next(:), spare(:)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer(int64) :: newest = 0
  integer :: saved, status

  call sheaf_join(job, status)
  if (status /= SHEAF_OK) error stop sheaf_last_error()
  allocate(t(100), next(100), source=1.0_real64)
  call layout%add("t", t)

  next(:) = t + 1
#ifdef IN_PLACE
  t(:) = next
#else
  call move_alloc(t, spare)
  call move_alloc(next, t)
  call move_alloc(spare, next)
#endif
  call sheaf_save(job, "restart", 1_int64, layout, saved)
  if (saved == SHEAF_INVALID) call sheaf_save(job, "restart", 1_int64, layout, saved, add_fields)

  t(:) = 0
  call sheaf_load(job, "restart", newest, layout, status, add_fields)
  print *, saved, count(nint(t) /= 2)
  call sheaf_leave(job, status)

contains

  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", t)
  end subroutine
end program
