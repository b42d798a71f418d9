! An OpenMP model with a work array of CELLS doubles for each thread. It saves one small array.
module physics
  real(8) :: work(CELLS)
  !$omp threadprivate(work)
end module

program model
  use, intrinsic :: iso_c_binding
  use physics
  use sheaf
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  real(8), save, target :: t(1000)
  integer :: status, ignored
  !$omp parallel num_threads(2)
  work = 1
  !$omp end parallel
  t = work(1)
  call sheaf_join(job, status)
  call layout%add("t", t)
  if (status == SHEAF_OK) call sheaf_begin_save(job, "model", 1_c_int64_t, layout)
  if (status == SHEAF_OK) call sheaf_wait(job, status)
  print '("status ", i0)', status
  call sheaf_leave(job, ignored)
end program
