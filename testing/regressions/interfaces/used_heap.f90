! used_heap BLOCKS CELLS: frees so many blocks of that size, of which it has written one cell each, and saves two allocatables.
! Prints the status, and the MB by which the save raised the peak of memory.
module fields
  use sheaf
  implicit none
  real(8), allocatable, target :: t(:), levels(:)
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", t)
    call layout%add("levels", levels)
  end subroutine
end module

program model
  use fields
  implicit none
  type pair
    real(8), allocatable :: freed(:), kept(:)
  end type
  type(pair), allocatable :: pairs(:)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer :: status, at, before

  call sheaf_join(job, status)
  if (status /= SHEAF_OK) error stop sheaf_last_error()
  allocate(t(5000000), levels(3), source=1d0)
  allocate(pairs(argument(1)))
  do at = 1, size(pairs)
    allocate(pairs(at)%freed(argument(2)), pairs(at)%kept(20))
    pairs(at)%freed(1) = 1
  end do
  do at = 1, size(pairs)
    deallocate(pairs(at)%freed)
  end do

  before = peak()
  call sheaf_begin_save(job, "sea", 1_8, layout, add_fields=add_fields)
  call sheaf_wait(job, status)
  print *, status, peak() - before
  call sheaf_leave(job, status)

contains

  integer function argument(at)
    integer, intent(in) :: at
    character(len=20) :: word
    call get_command_argument(at, word)
    read(word, *) argument
  end function

  integer function peak()
    character(len=200) :: line
    integer :: unit
    open(newunit=unit, file="/proc/self/status", action="read")
    do
      read(unit, "(a)") line
      if (line(:6) == "VmHWM:") exit
    end do
    close(unit)
    read(line(8:), *) peak
    peak = peak / 1000
  end function
end program
