! Saves and loads logicals, texts and small integers in each of the three ways, on three ranks.
! Prints each check that fails.
module typed_fields
  use, intrinsic :: iso_c_binding
  use sheaf
  implicit none
  logical, target :: mask(0:3), is_wet
  logical(c_bool), target :: flags(2)
  character(len=10), target :: date
  character(len=3), target :: names(0:2), grid(2, 2)
  integer(c_int8_t), target :: bytes(2)
  integer(c_int16_t), target :: shorts(2)
  integer :: me

contains

  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("mask", mask, [6], [1 + 2 * me], halo=[1])
    call layout%add("is_wet", is_wet)
    call layout%add("flags", flags)
    call layout%add("date", date)
    call layout%add("names", names, [3], [1 + me], halo=[1], dimensions=["station"])
    call layout%add("grid", grid, dimensions=["x", "y"])
    call layout%add("bytes", bytes)
    call layout%add("shorts", shorts)
  end subroutine
end module

program types_test
  use typed_fields
  implicit none
  integer, parameter :: ONCE = 1, COPIED = 2, LENT = 3
  type(sheaf_job) :: job
  type(sheaf_layout) :: static, nothing
  integer :: status, saver, loader, step, newest

  call sheaf_join(job, status)
  me = sheaf_rank(job)
  call add_fields(static)
  step = 0
  do saver = ONCE, LENT
    call fill()
    step = step + 1
    if (saver == ONCE) call sheaf_begin_save(job, "types", step, static, snapshot=.false.)
    if (saver == COPIED) call sheaf_begin_save(job, "types", step, nothing, add_fields=add_fields)
    if (saver == LENT) call lend(is_load=.false.)
    if (saver /= LENT) call sheaf_wait(job, status)
    call expect(status == SHEAF_OK, "save")
    do loader = ONCE, LENT
      call clear()
      newest = 0
      if (loader == ONCE) call sheaf_load(job, "types", newest, static, status)
      if (loader == COPIED) call sheaf_load(job, "types", newest, nothing, status, add_fields)
      if (loader == LENT) call lend(is_load=.true.)
      call expect(status == SHEAF_OK .and. newest == step, "load")
      call check()
    end do
  end do
  call other_kinds()
  call sheaf_leave(job, status)

contains

  subroutine expect(claim, what)
    logical, intent(in) :: claim
    character(len=*), intent(in) :: what
    if (.not. claim) print *, "rank", me, saver, loader, what, ": ", sheaf_last_error()
  end subroutine

  subroutine lend(is_load)
    logical, intent(in) :: is_load
    if (is_load) then
      call sheaf_load(job, "types", newest, nothing, status, lent=[sheaf_lend("is_wet", is_wet), &
        sheaf_lend("mask", mask, [6], [1 + 2 * me], [1]), sheaf_lend("flags", flags), sheaf_lend("date", date), &
        sheaf_lend("names", names, [3], [1 + me], [1]), sheaf_lend("grid", grid), sheaf_lend("bytes", bytes), &
        sheaf_lend("shorts", shorts)])
    else
      call sheaf_save(job, "types", step, nothing, status, lent=[sheaf_lend("is_wet", is_wet), &
        sheaf_lend("mask", mask, [6], [1 + 2 * me], [1]), sheaf_lend("flags", flags), sheaf_lend("date", date), &
        sheaf_lend("names", names, [3], [1 + me], [1], dimensions=["station"]), sheaf_lend("bytes", bytes), &
        sheaf_lend("grid", grid, dimensions=["x", "y"]), sheaf_lend("shorts", shorts)])
    end if
  end subroutine

  subroutine fill()
    mask = [.false., me == 1, .true., .false.]
    is_wet = .true.
    flags = [.false._c_bool, .true._c_bool]
    date = "2027-01-08"
    names = ["-- ", "s" // achar(iachar("0") + me) // "x", "-- "]
    grid = reshape(["a  ", "bb ", "ccc", "d d"], [2, 2])
    bytes = [-1_c_int8_t, 2_c_int8_t]
    shorts = [-300_c_int16_t, 400_c_int16_t]
  end subroutine

  subroutine clear()
    mask = [.true., me /= 1, .false., .true.]
    is_wet = .false.
    flags = [.true._c_bool, .false._c_bool]
    date = ""
    names = "?"
    grid = ""
    bytes = 0
    shorts = 0
  end subroutine

  subroutine check()
    call expect(all(mask .eqv. [.true., me == 1, .true., .true.]) .and. is_wet, "logicals")
    call expect(logical(flags(2) .and. .not. flags(1)), "logicals of one byte")
    call expect(date == "2027-01-08" .and. all([grid] == ["a  ", "bb ", "ccc", "d d"]), "texts")
    call expect(all(names == ["?  ", "s" // achar(iachar("0") + me) // "x", "?  "]), "texts inside a halo")
    call expect(all(bytes == [-1, 2]) .and. all(shorts == [-300, 400]), "small integers")
  end subroutine

  subroutine other_kinds()
    logical(c_bool), target :: narrow(6)
    character(len=3), allocatable, target :: all_names(:)
    character(len=4), target :: longer(3)
    allocate(all_names(3))
    call sheaf_load(job, "types", newest, nothing, status, &
      lent=[sheaf_lend("mask", narrow), sheaf_lend("names", all_names)])
    call expect(count(narrow) == 4 .and. all(all_names == ["s0x", "s1x", "s2x"]), "other kinds")
    call sheaf_load(job, "types", newest, nothing, status, lent=[sheaf_lend("names", longer)])
    call expect(index(sheaf_last_error(), "has names: char[3][3]") > 0, "another length")
    call sheaf_load(job, "types", newest, nothing, status, lent=[sheaf_lend("names", longer(:)(1:3))])
    call expect(index(sheaf_last_error(), "is not contiguous") > 0, "parts of texts")
  end subroutine
end program
