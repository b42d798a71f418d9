! Saves the cells inside a halo, or with an argument reads them, and prints how many are wrong.
program interior
  use sheaf
  use iso_fortran_env
  implicit none
  integer, parameter :: n = 10
  integer(int64), parameter :: bytes = 8 * n * n
  type(sheaf_piece), parameter :: whole(1) = sheaf_piece(0, bytes)
  real(real64), allocatable :: t(:, :)
  real(real64) :: plain(n, n)
  type(sheaf_job) :: job
  integer :: i, status(4)
  integer(int64) :: number = 1

  allocate(t(1 - HALO:n + HALO, 1 - HALO:n + HALO), source=-1.0_real64)
  plain = reshape([(i, i = 1, n * n)], [n, n])
  call sheaf_join(job, status(1))
  if (command_argument_count() == 0) then
    t(1:n, 1:n) = plain
    call sheaf_write_all(job, "sea", number, bytes, whole, t(1:n, 1:n), status(2))
    call sheaf_read_all(job, "sea", number, whole, plain, status(3))
  else
    call sheaf_write_all(job, "sea", number, bytes, whole, plain, status(2))
    call sheaf_read_all(job, "sea", number, whole, t(1:n, 1:n), status(3))
  end if
  if (any(status(:3) /= SHEAF_OK)) error stop "a call has failed"
  print "(i0, a)", count(t(1:n, 1:n) /= plain), " wrong cells of 100"
  flush(output_unit)
  call sheaf_leave(job, status(4))
end program
