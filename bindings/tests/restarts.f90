! Resumes, lists, inquires, pins and goes back, on three ranks. Prints each check that fails.
module resumed_fields
  use sheaf
  implicit none
  integer :: heat(2, 3)

contains

  recursive subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    integer, target :: work(2, 3)
    work = heat
    call layout%add("heat", work)
    heat = work
  end subroutine
end module

program restarts_test
  use, intrinsic :: iso_fortran_env
  use resumed_fields
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  character(len=5), target :: names(4) = "name"
  integer, target :: salt
  integer(int64), allocatable :: kept(:)
  integer :: status, step

  call sheaf_join(job, status)
  call resuming()
  call inquiring()
  call going_back()
  call pieces()
  call sheaf_leave(job, status)

contains

  subroutine expect(claim, what)
    logical, intent(in) :: claim
    character(len=*), intent(in) :: what
    if (.not. claim) print *, "rank", sheaf_rank(job), what, ": ", sheaf_last_error()
  end subroutine

  subroutine expect_kept(numbers, what)
    integer, intent(in) :: numbers(:)
    character(len=*), intent(in) :: what
    call expect(status == SHEAF_OK, what)
    call sheaf_checkpoints(job, "sea", kept, status)
    call expect(status == SHEAF_OK .and. size(kept) == size(numbers), what)
    if (size(kept) == size(numbers)) call expect(all(kept == numbers), what)
  end subroutine

  subroutine resume()
    heat = -1
    salt = -1
    step = -1
    call sheaf_resume(job, "sea", step, layout, status, add_fields, [sheaf_lend("salt", salt)])
  end subroutine

  subroutine resuming()
    call resume()
    call expect(step == 0 .and. all(heat == -1) .and. salt == -1, "a first run")
    call expect_kept([integer ::], "no checkpoints")
    layout%c_order = .true.
    do step = 1, 4
      heat = step
      salt = 10 * step
      call sheaf_save(job, "sea", step, layout, status, add_fields, [sheaf_lend("salt", salt), sheaf_lend("names", names)])
      if (step == 1) call sheaf_pin(job, "sea", step, status)
    end do
    call expect_kept([1, 3, 4], "a pinned checkpoint")
    call resume()
    call expect(status == SHEAF_OK .and. step == 4 .and. all(heat == 4) .and. salt == 40, "a later run")
  end subroutine

  subroutine inquiring()
    character(len=:), allocatable :: name
    integer(int64), allocatable :: extents(:)
    integer :: arrays, cell_type, length
    logical :: c_order
    step = 0
    call sheaf_find(job, "sea", step, status, arrays)
    call expect(status == SHEAF_OK .and. step == 4 .and. arrays == 3, "find")
    call sheaf_inquire(job, 1, name, status, cell_type, extents, length, c_order)
    call expect(name == "heat" .and. cell_type == SHEAF_INT32 .and. length == 0, "numbers")
    call expect(c_order .and. all(extents == [2, 3]), "a shape in C's order")
    call sheaf_inquire(job, 2, name, status, cell_type, extents, length, c_order)
    call expect(name == "names" .and. cell_type == SHEAF_CHAR .and. length == 5, "texts")
    call expect(.not. c_order .and. size(extents) == 1 .and. extents(1) == 4, "the shape of texts")
    call sheaf_inquire(job, 3, name, status, shape=extents)
    call expect(name == "salt" .and. size(extents) == 0, "a scalar")
    call sheaf_inquire(job, 4, name, status, shape=extents)
    call expect(status == SHEAF_INVALID, "an index past the last")
  end subroutine

  subroutine going_back()
    call sheaf_pin(job, "sea", 4_int64, status)
    call sheaf_go_back(job, "sea", 3, status)
    call expect(status == SHEAF_CONFLICT, "going back past a pin")
    call sheaf_unpin(job, "sea", 4, status)
    call sheaf_go_back(job, "sea", 3, status)
    call expect_kept([1, 3], "going back")
    call resume()
    call expect(step == 3 .and. all(heat == 3), "a run that has gone back")
  end subroutine

  subroutine pieces()
    integer :: cells(5)
    cells = -1
    call sheaf_resume_pieces(job, "plain", step, [sheaf_piece(0, 12)], cells(::2), status)
    call expect(status == SHEAF_OK .and. step == 0 .and. all(cells == -1), "no pieces to resume")
    call sheaf_write_all(job, "plain", 7, 12_int64, [sheaf_piece(4 * sheaf_rank(job), 4)], [sheaf_rank(job)], status)
    call sheaf_resume_pieces(job, "plain", step, [sheaf_piece(0, 12)], cells(::2), status)
    call expect(step == 7 .and. all(cells == [0, -1, 1, -1, 2]), "resumed pieces")
  end subroutine
end program
