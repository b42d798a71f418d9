! add_fields adds a local variable of the procedure that saves, through a pointer. Prints the save's status.
module fields
  use sheaf
  implicit none
  integer, pointer :: current_step
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("step", current_step)
  end subroutine
end module

subroutine model()
  use fields
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer, target :: step
  integer :: status
  step = 1
  current_step => step
  call sheaf_join(job, status)
  call sheaf_save(job, "restart", 1_8, layout, status, add_fields)
  print "(i0, 1x, a)", status, sheaf_last_error()
  call sheaf_leave(job, status)
end subroutine

program main
  call model()
end program
