! A procedure adds a local array and returns. Prints the status of a save and of a load with that layout.
program model
  use sheaf
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer :: saved, loaded, ignored
  integer(8) :: newest = 0

  call sheaf_join(job, ignored)
  call add_axis()
  call sheaf_save(job, "sea", 1_8, layout, saved)
  print *, saved
  flush(6)
  call sheaf_load(job, "sea", newest, layout, loaded)
  print *, loaded
  call sheaf_leave(job, ignored)
contains
  subroutine add_axis()
    real(8), target :: longitudes(720)
    longitudes = 1
    call layout%add("lon", longitudes)
  end subroutine
end program
