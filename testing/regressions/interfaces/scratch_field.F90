! Copies a component to an array of its own within add_fields. Prints the save's status, and the wrong cells in the checkpoint.
module fields
  use sheaf
  implicit none
  type cell
    real(8) :: t, q
  end type
  type(cell), pointer :: cells(:)
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
#if defined(ALLOCATED)
    real(8), allocatable, target :: t(:)
#elif defined(AUTOMATIC)
    real(8), target :: t(size(cells))
#else
    real(8), allocatable, save, target :: t(:)
#endif
    t = cells%t
    call layout%add("t", t)
  end subroutine
end module

program model
  use fields
  implicit none
  real(8), save, target :: stored(12000)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, check
  integer :: status, ignored, i, n
  integer(8) :: number

  call sheaf_join(job, status)
  do n = 500, size(stored), 500
    allocate(cells(n))
    do i = 1, n
      cells(i) = cell(i, 0)
    end do
    number = n
    call sheaf_save(job, "sea", number, layout, status, add_fields)
    stored(:n) = cells%t
    check = layout
    call check%add("t", stored(:n))
    if (status == SHEAF_OK) call sheaf_load(job, "sea", number, check, ignored)
    print *, status, count(stored(:n) /= cells%t)
  end do
  call sheaf_leave(job, status)
end program
