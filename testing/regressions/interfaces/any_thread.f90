! An OpenMP model's procedure has a local scalar, which its threads share. The thread that the argument names adds it and saves.
! In a model that is whichever thread comes first to a SINGLE. Prints the status and the message.
program model
  use sheaf
  implicit none
  character(len=1) :: word
  call get_command_argument(1, word)
  call run(iachar(word) - iachar("0"))
contains
  subroutine run(saver)
    use omp_lib
    integer, intent(in) :: saver
    type(sheaf_job) :: job
    type(sheaf_layout) :: layout
    integer(8), target :: step
    integer :: status
    step = 1
    call sheaf_join(job, status)
    !$omp parallel num_threads(2)
    if (omp_get_thread_num() == saver) then
      call layout%add("step", step)
      call sheaf_save(job, "sea", step, layout, status)
      print '(i0, 1x, a)', status, sheaf_last_error()
    end if
    !$omp end parallel
    call sheaf_leave(job, status)
  end subroutine
end program
