! One rank of a Fortran job whose arrays are on a GPU, as those of `host_data use_device` are.
module gpu_fields
  use sheaf
  implicit none
  integer, pointer, contiguous :: field(:, :)
  integer, target :: on_host(4, 3)
  integer :: runs = 0

contains

  subroutine add_field(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", field)
  end subroutine

  subroutine add_field_later(layout)
    type(sheaf_layout), intent(inout) :: layout
    runs = runs + 1
    if (runs == 1) call layout%add("t", on_host)
    if (runs > 1) call layout%add("t", field)
  end subroutine
end module

program ranks
  use, intrinsic :: iso_c_binding
  use gpu_fields
  implicit none
  interface
    type(c_ptr) function stand_in_allocate(place) bind(c)
      import
      integer(c_int), value :: place
    end function
  end interface
  logical, pointer, contiguous :: flags(:)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, with_attribute
  integer :: status, step

  call sheaf_join(job, status)
  call c_f_pointer(stand_in_allocate(0), field, shape(on_host))
  call c_f_pointer(stand_in_allocate(0), flags, [4])
  call sheaf_save(job, "f", 1, layout, status, lent=[sheaf_lend("t", on_host)])
  if (status /= SHEAF_OK) error stop sheaf_last_error()
  step = 1

  call sheaf_save(job, "f", 2, layout, status, lent=[sheaf_lend("t", field)])
  call refused("its array t")
  call sheaf_save(job, "f", 2, layout, status, lent=[sheaf_lend("flags", flags)])
  call refused("its array flags")
  call sheaf_save(job, "f", 2, layout, status, add_fields=add_field)
  call refused("its array t")
  call sheaf_load(job, "f", step, layout, status, add_fields=add_field)
  call refused("its array t")
  call sheaf_load(job, "f", step, layout, status, add_fields=add_field_later)
  call refused("its array t")
  call sheaf_write_all(job, "plain", 1, 64_c_int64_t, [sheaf_piece(8 * sheaf_rank(job), 8)], field(1, :), status)
  call refused("its buffer")
  call sheaf_read_all(job, "f", step, [sheaf_piece(0, 8)], field(1, :), status)
  call refused("its buffer")
  call with_attribute%set_attribute("step", field(1, 1))
  call sheaf_save(job, "f", 2, with_attribute, status, lent=[sheaf_lend("t", on_host)])
  call refused("numbers")
  call sheaf_leave(job, status)

contains

  subroutine refused(what)
    character(len=*), intent(in) :: what
    if (status /= SHEAF_INVALID) error stop "not refused: " // what
    if (index(sheaf_last_error(), what // " is on a GPU") == 0) error stop sheaf_last_error()
  end subroutine
end program
