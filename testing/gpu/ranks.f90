! One rank of a Fortran job whose arrays are on a GPU, as those of `host_data use_device` are.
program ranks
  use, intrinsic :: iso_c_binding
  use sheaf
  implicit none
  interface
    subroutine model_start() bind(c)
    end subroutine
    type(c_ptr) function model_allocate(bytes, place) bind(c)
      import
      integer(c_size_t), value :: bytes
      integer(c_int), value :: place
    end function
    subroutine model_copy(to, from, bytes) bind(c)
      import
      type(c_ptr), value :: to, from
      integer(c_size_t), value :: bytes
    end subroutine
    subroutine model_launch(to, place, from, bytes) bind(c)
      import
      type(c_ptr), value :: to, from
      integer(c_int), value :: place
      integer(c_size_t), value :: bytes
    end subroutine
  end interface
  integer, parameter :: NX = 40, NY = 30, ON_DEVICE = 0, MANAGED = 4
  integer(c_size_t), parameter :: BYTES = 4 * (NX + 2) * (NY + 2)
  integer, target, save :: wanted(NX + 2, NY + 2), blank(NX + 2, NY + 2), found(NX + 2, NY + 2)
  integer, pointer, contiguous, save :: field(:, :), shared(:, :)
  logical, pointer, contiguous :: flags(:)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, with_attribute
  integer, save :: me, whole(2), start(2)
  integer, target :: status, step, at

  call model_start()
  call sheaf_join(job, status)
  me = sheaf_rank(job)
  whole = [NX, NY * sheaf_size(job)]
  start = [1, 1 + NY * me]
  call c_f_pointer(model_allocate(BYTES, ON_DEVICE), field, shape(wanted))
  call c_f_pointer(model_allocate(BYTES, MANAGED), shared, shape(wanted))
  call c_f_pointer(c_loc(field), flags, [NX])
  blank = -1
  wanted = -1
  wanted(2:NX + 1, 2:NY + 1) = reshape([(at + me * NX * NY, at = 1, NX * NY)], [NX, NY])

  call model_launch(c_loc(field), ON_DEVICE, c_loc(wanted), BYTES)
  call sheaf_begin_save(job, "f", 1, layout, .true., status=status, lent=[sheaf_lend("t", field, whole, start, halo=[1, 1])])
  call model_launch(c_loc(field), ON_DEVICE, c_loc(blank), BYTES)
  call sheaf_wait(job, status)
  call succeeded()
  step = 0
  call sheaf_load(job, "f", step, layout, status, lent=[sheaf_lend("t", field, whole, start, halo=[1, 1])])
  call holds_wanted(c_loc(field))

  call model_launch(c_loc(shared), MANAGED, c_loc(wanted), BYTES)
  call sheaf_save(job, "f", 2, layout, status, add_fields=add_managed)
  call succeeded()
  call model_launch(c_loc(shared), MANAGED, c_loc(blank), BYTES)
  step = 2
  call sheaf_load(job, "f", step, layout, status, add_fields=add_managed)
  call holds_wanted(c_loc(shared))

  call sheaf_save(job, "f", 3, layout, status, add_fields=add_on_device)
  call refused("with sheaf_lend")
  call sheaf_load(job, "f", step, layout, status, add_fields=add_on_device)
  call refused("with sheaf_lend")
  call refuses_the_rest()
  call sheaf_leave(job, status)

contains

  subroutine add_managed(into)
    type(sheaf_layout), intent(inout) :: into
    call into%add("t", shared, whole, start, halo=[1, 1])
  end subroutine

  subroutine add_on_device(into)
    type(sheaf_layout), intent(inout) :: into
    call into%add("t", field, whole, start, halo=[1, 1])
  end subroutine

  subroutine refuses_the_rest()
    type(sheaf_layout) :: empty
    call sheaf_save(job, "f", 3, empty, status, lent=[sheaf_lend("flags", flags)])
    call refused("logical(c_bool)")
    call sheaf_write_all(job, "plain", 1, 4096_c_int64_t, [sheaf_piece(8 * me, 8)], field(1, :), status)
    call refused("no gaps")
    call sheaf_read_all(job, "f", step, [sheaf_piece(8 * me, 8)], field(1, :), status)
    call refused("no gaps")
    call with_attribute%set_attribute("step", field(1, 1))
    call sheaf_save(job, "f", 3, with_attribute, status, lent=[sheaf_lend("found", found)])
    call refused("is on a GPU")
  end subroutine

  subroutine succeeded()
    if (status /= SHEAF_OK) error stop sheaf_last_error()
  end subroutine

  subroutine holds_wanted(place)
    type(c_ptr), intent(in) :: place
    call succeeded()
    call model_copy(c_loc(found), place, BYTES)
    if (any(found /= wanted)) error stop "a cell is wrong"
  end subroutine

  subroutine refused(why)
    character(len=*), intent(in) :: why
    if (status /= SHEAF_INVALID) error stop "not refused with: " // why
    if (index(sheaf_last_error(), why) == 0) error stop sheaf_last_error()
  end subroutine
end program
