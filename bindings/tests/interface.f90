! Checks what the Fortran module promises, on three ranks. Prints each check that fails.
module heap_fields
  use, intrinsic :: iso_fortran_env
  use sheaf
  implicit none
  type fields
    real(real64), allocatable :: t(:, :)
  end type
  type(fields), target :: state
  type(sheaf_layout) :: of_last_call
  integer, allocatable, target :: snow(:, :), none(:)

contains

  subroutine add_field(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", state%t(:, 1))
    of_last_call = layout
  end subroutine

  subroutine add_and_free(layout)
    type(sheaf_layout), intent(inout) :: layout
    call add_field(layout)
    deallocate(state%t)
  end subroutine

  recursive subroutine add_local(layout)
    type(sheaf_layout), intent(inout) :: layout
    integer, target :: local
    local = 1
    call layout%add("t", local)
  end subroutine

  subroutine add_snow(layout)
    type(sheaf_layout), intent(inout) :: layout
    integer, pointer :: remapped(:)
    remapped(-6:-1) => snow
    call layout%add("snow", snow)
    call layout%add("none", none)
    call layout%add("remapped", remapped)
  end subroutine
end module

program interface_test
  use, intrinsic :: iso_fortran_env
  use heap_fields
  use sheaf
  implicit none
  type(sheaf_job) :: job
  integer, save, target :: column(5, 1), whole(2, 3)
  integer :: me, status
  integer(int64) :: number = 0

  call sheaf_join(job, status)
  me = sheaf_rank(job)
  call expect(sheaf_size(job) == 3, "size")
  call every_type()
  call mistakes()
  call components()
  call components_as_buffers()
  call moving()
  call pieces()
  call sections()
  call bounds()
  call metadata()
  call stopping()
  call sheaf_leave(job, status)

contains

  subroutine expect(claim, what)
    logical, intent(in) :: claim
    character(len=*), intent(in) :: what
    if (.not. claim) print *, "rank", me, what, ": ", sheaf_last_error()
  end subroutine

  subroutine every_type()
    type(sheaf_layout) :: scalars, saved, loaded
    integer(int64), save, target :: a
    real(real32), save, target :: b
    real(real64), save, target :: c
    complex(real32), save, target :: d
    complex(real64), save, target :: e
    integer, save, target :: transposed(2, 3), twin(5, 1)
    call scalars%add("int64", a)
    call scalars%add("float32", b)
    call scalars%add("float64", c)
    call scalars%add("complex64", d)
    call scalars%add("complex128  ", e)
    saved = scalars
    call saved%add("u", column, [2, 3], [1, me + 1], halo=[1, 0], halo_after=[2, 0])
    saved%c_order = .true.
    call saved%add("v", twin, [2, 3], [1, me + 1], halo=[1, 0], halo_after=[2, 0])
    a = 1; b = 2; c = 3; d = (4, 5); e = (6, 7)
    column(:, 1) = [-1, 2 * me, 2 * me + 1, -1, -1]
    twin = column
    call sheaf_begin_save(job, "f", 1_int64, saved, snapshot=.false.)
    call sheaf_wait(job, status)
    call expect(status == SHEAF_OK, "wait")
    call expect(sheaf_test(job), "test")
    call sheaf_save(job, "f", 1_int64, saved, status)
    call expect(status == SHEAF_CONFLICT, "conflict")

    loaded = scalars
    call loaded%add("u", whole)
    loaded%c_order = .true.
    call loaded%add("v", transposed)
    a = 0; b = 0; c = 0; d = 0; e = 0; whole = 0; transposed = 0
    call sheaf_load(job, "f", number, loaded, status)
    call expect(status == SHEAF_OK .and. number == 1, "load")
    call expect(all([int(a), nint(b), nint(c), nint(d%im), nint(e%im)] == [1, 2, 3, 5, 7]), "types")
    call expect(all([whole] == [0, 1, 2, 3, 4, 5]) .and. all(transposed == whole), "arrays")
  end subroutine

  ! Rank 1 makes each mistake alone.
  subroutine mistakes()
    type(sheaf_layout) :: layouts(8)
    real(real32), save, target :: reals(2, 3)
    character(len=*), parameter :: words(8) = [character(len=40) :: "is not contiguous", &
      "both shape and start", "one entry in halo for each axis", "start below 1", &
      "smaller than its halo", "u: float32(2, 3)", "w: int32(2, 3)", "has u: int32(2, 3)"]
    integer :: at
    if (me == 1) then
      call layouts(1)%add("u", whole(1:1, :), [2, 3], [1, 1])
      call layouts(2)%add("u", whole, shape=[2, 3])
      call layouts(3)%add("u", whole, halo=[0])
      call layouts(4)%add("u", whole, [2, 3], [0, 0])
      call layouts(5)%add("u", whole, halo=[2, 0])
      call layouts(6)%add("u", reals)
      call layouts(7)%add("w", whole)
      call layouts(8)%add("u", whole, [2, 4], [1, 1])
    end if
    do at = 1, size(layouts)
      call sheaf_load(job, "f", number, layouts(at), status)
      call expect(status == SHEAF_INVALID, words(at))
      call expect(index(sheaf_last_error(), trim(words(at))) > 0, words(at))
    end do
  end subroutine

  ! A component of an array has gaps, however it is passed. One of a single element has none.
  subroutine components()
    type cell
      real(real64) :: t, q, levels(2)
    end type
    type(cell), save, target :: cells(4)
    complex(real64), save, target :: waves(4)
    real(real64), pointer :: q(:)
    real(real64), allocatable, target :: unallocated(:), empty(:)
    type(sheaf_layout) :: refused(7), saved
    integer(int64) :: newest
    integer :: at
    q => cells%q
    call refused(1)%add("u", cells%t)
    call refused(2)%add("u", q)
    call add_pointer(refused(3), q)
    call refused(4)%add("u", waves%re)
    call refused(5)%add("u", cells%levels(2))
    ! Other compilers take one cell for contiguous, as it is.
    call refused(6)%add("u", cells(2:merge(2, 3, index(compiler_version(), "GCC") == 1))%q)
    call refused(7)%add("u", unallocated)
    do at = 1, size(refused)
      call sheaf_save(job, "components", 1_int64, refused(at), status)
      call expect(status == SHEAF_INVALID, "a component")
      call expect(index(sheaf_last_error(), merge("not contig", "not alloca", at < 7)) > 0, "why")
    end do

    allocate(empty(0))
    call saved%add("empty", empty)
    call saved%add("q", cells(3)%q)
    call saved%add("levels", cells(2)%levels)
    cells = [(cell(at, 10 * at, [100, 200] * at), at = 1, 4)]
    call sheaf_save(job, "components", 1_int64, saved, status)
    cells = cell(0, 0, 0)
    newest = 0
    call sheaf_load(job, "components", newest, saved, status)
    call expect(status == SHEAF_OK .and. nint(cells(3)%q) == 30, "a scalar component")
    call expect(all(nint(cells(2)%levels) == [200, 400]), "a component of one element")

    cells%q = [1, 2, 3, 4]
    call write_and_read(q)
    call expect(all(nint(cells%q) == [1, 2, 3, 4]), "pieces of a component")
  end subroutine

  ! Here a stride is no whole number of cells.
  subroutine components_as_buffers()
    type cell
      complex(real64) :: psi
      real(real64) :: t
    end type
    type(cell), target :: cells(3)
    complex(real64), pointer :: psi(:)
    complex(real64) :: plain(3)
    real(real64) :: reals(3)
    type(sheaf_piece) :: whole(1) = sheaf_piece(0, 48)
    type(sheaf_layout) :: layout
    integer :: at
    cells = [(cell(cmplx(at, -at, real64), 10 * at), at = 1, 3)]
    psi => cells%psi
    do at = 1, 2
      if (at == 1) call sheaf_write_all(job, "psi", at, 48_int64, whole(:merge(1, 0, me == 0)), cells%psi, status)
      if (at == 2) call sheaf_write_all(job, "psi", at, 48_int64, whole(:merge(1, 0, me == 0)), psi, status)
      number = at
      call sheaf_read_all(job, "psi", number, whole, plain, status)
      call expect(all(nint(plain%re) == [1, 2, 3] .and. nint(plain%im) == [-1, -2, -3]), "a written component")
      psi = 0
      if (at == 1) call sheaf_read_all(job, "psi", number, whole, cells%psi, status)
      if (at == 2) call sheaf_read_all(job, "psi", number, whole, psi, status)
      call expect(all(nint(aimag(psi)) == [-1, -2, -3] .and. nint(cells%t) == [10, 20, 30]), "a read component")
    end do

    number = 3
    call layout%set_attribute("t", cells%t)
    call sheaf_save(job, "psi", number, layout, status)
    call sheaf_load(job, "psi", number, layout, status)
    call sheaf_get_attribute(job, "t", reals, status)
    call expect(all(nint(reals) == [10, 20, 30]), "a component as an attribute")
    cells%t = 0
    call sheaf_get_attribute(job, "t", cells%t, status)
    call expect(all(nint(aimag(psi)) == [-1, -2, -3] .and. nint(cells%t) == [10, 20, 30]), "an attribute into a component")
    call write_assumed_size(plain)
  end subroutine

  subroutine write_assumed_size(values)
    complex(real64), intent(inout) :: values(1, *)
    type(sheaf_piece) :: whole(1) = sheaf_piece(0, 48)
    number = 4
    call sheaf_write_all(job, "psi", number, 48_int64, whole(:merge(1, 0, me == 0)), values, status)
    values(1, :3) = 0
    call sheaf_read_all(job, "psi", number, whole, values, status)
    call expect(all(nint(real(values(1, :3))) == [1, 2, 3]), "a buffer of assumed size")
  end subroutine

  ! What is on the heap is added within each call. All else serves any number.
  subroutine moving()
    type(fields) :: next
    integer, save, target :: step
    type(sheaf_layout) :: layout, early, empty
    integer(int64) :: newest
    integer :: rows
    call layout%add("step", step)
    call layout%add("whole", whole)
    ! The larger is unmapped when it is freed.
    do rows = 10, 5000010, 5000000
      allocate(next%t(rows, 2), source=1.0_real64)
      state = next
      early = layout
      call add_field(early)
      call sheaf_save(job, "moving", huge(1_int64), early, status)
      call expect_refusal("t is on the heap", "added before its call")
      call sheaf_save(job, "freed", rows, layout, status, add_and_free)
      call expect(status == SHEAF_OK, "freed within its call")
      allocate(state%t(rows, 2), source=0.0_real64)
      newest = 0
      call sheaf_load(job, "freed", newest, layout, status, add_field)
      call expect(all(nint(state%t(:, 1)) == 1), "what was freed within its call")
      deallocate(state%t)
      call sheaf_save(job, "moving", huge(1_int64), early, status)
      call expect_refusal("t is on the heap", "freed before its call")
      do step = rows, rows + 1
        next%t = step
        state = next
        call layout%add("whole", whole)
        call sheaf_save(job, "moving", int(step, int64), layout, status, add_field)
        call expect(status == SHEAF_OK, "added again")
        call sheaf_save(job, "moving", huge(1_int64), of_last_call, status)
        call expect_refusal("t was added by the add_fields of an earlier call", "a second call")
      end do
      state%t = 0
      newest = 0
      call sheaf_load(job, "moving", newest, early, status, add_field)
      call expect(step == rows + 1 .and. all(nint(state%t(:, 1)) == step), "a moved field")
      deallocate(next%t)
    end do
    call sheaf_save(job, "local", 1, layout, status, add_local)
    newest = 0
    call sheaf_load(job, "local", newest, empty, status, lent=[sheaf_lend("t", step)])
    call expect(status == SHEAF_OK .and. step == 1, "a local variable")
  end subroutine

  subroutine expect_refusal(words, what)
    character(len=*), intent(in) :: words, what
    call expect(status == SHEAF_INVALID, what)
    call expect(index(sheaf_last_error(), words) > 0, what)
  end subroutine

  subroutine write_and_read(values)
    real(real64), pointer, intent(in) :: values(:)
    type(sheaf_piece) :: whole(1) = sheaf_piece(0, 32)
    integer(int64) :: second
    second = 2
    call sheaf_write_all(job, "components", second, 32_int64, whole(:merge(1, 0, me == 0)), values, &
      status)
    values = 0
    call sheaf_read_all(job, "components", second, whole, values, status)
  end subroutine

  subroutine add_pointer(layout, values)
    type(sheaf_layout), intent(inout) :: layout
    real(real64), pointer, intent(in) :: values(:)
    call layout%add("u", values)
  end subroutine

  subroutine metadata()
    type(sheaf_layout) :: original, layout, nothing
    character(len=:), allocatable :: text
    real(real64) :: time, reals(3)
    integer(int64) :: integers(3)
    integer, save, target :: twin(2, 3) = 0
    integer :: flags(5) = [1, -1, 2, -1, 3]
    call original%add("u", whole, dimensions=["x  ", "lat"])
    original%c_order = .true.
    call original%add("v", twin, dimensions=["x  ", "lat"])
    call original%set_attribute("time", 0)
    call original%set_attribute("units", "m/s  ", array="u")
    call original%set_attribute("units", "", array="v")
    call original%set_attribute("flags", flags(::2), array="u")
    call original%set_attribute("range", [0.5, 1.5], array="v")
    layout = original
    call layout%set_attribute("time", 2.5_real64)
    call layout%set_attribute("step", 2_int64**40)
    call sheaf_begin_save(job, "h", 1_int64, layout)
    call sheaf_wait(job, status)
    call expect(status == SHEAF_OK, "save with metadata")

    number = 0
    time = 0
    call sheaf_load(job, "h", number, nothing, status)
    call sheaf_get_attribute(job, "time", time, status)
    call expect(status == SHEAF_OK .and. nint(2 * time) == 5, "time")
    call sheaf_get_attribute(job, "step", integers(1), status)
    call expect(status == SHEAF_OK .and. integers(1) == 2_int64**40, "step")
    call sheaf_get_attribute(job, "flags", integers, status, array="u")
    call expect(status == SHEAF_OK .and. all(integers == [1, 2, 3]), "flags")
    reals = 0
    call sheaf_get_attribute(job, "range", reals(::2), status, array="v")
    call expect(status == SHEAF_OK .and. all(nint(2 * reals) == [1, 0, 3]), "range")
    call sheaf_get_attribute(job, "range", time, status, array="v")
    call expect(status == SHEAF_INVALID, "no room")
    call sheaf_get_attribute(job, "units", text, status, array="u")
    call expect(status == SHEAF_OK .and. text == "m/s" .and. len(text) == 3, "units")
    call sheaf_get_attribute(job, "units", text, status)
    call expect(status == SHEAF_INVALID, "no such attribute")
    call sheaf_get_dimension(job, "u", 1, text, status)
    call expect(status == SHEAF_OK .and. text == "x" .and. len(text) == 1, "dimension")
    call sheaf_get_dimension(job, "v", 1, text, status)
    call expect(status == SHEAF_OK .and. text == "lat", "dimension in C's order")

    call layout%set_attribute("time", me)
    call sheaf_save(job, "h", 2_int64, layout, status)
    call expect(index(sheaf_last_error(), "has attribute time = ") > 0, "disagreement")
    if (me == 1) call original%add("w", whole, dimensions=["x"])
    call sheaf_save(job, "h", 2_int64, original, status)
    call expect(index(sheaf_last_error(), "one entry in dimensions") > 0, "too few dimensions")
  end subroutine

  ! A buffer or an attribute may have gaps.
  subroutine sections()
    real(real64), allocatable, target :: t(:, :)
    real(real64), pointer :: inner(:, :)
    real(real64) :: plain(6)
    type(sheaf_piece) :: whole(1) = sheaf_piece(0, 48)
    type(sheaf_layout) :: layout
    integer :: at
    allocate(t(-5:-1, -4:-1))
    t(:, :) = reshape([(at, at = 1, 20)], [5, 4])
    inner(-3:, -2:) => t(-4:-2, -3:-2)
    number = 1
    call sheaf_write_all(job, "sections", number, 48_int64, whole(:merge(1, 0, me == 0)), &
      t(-2:-4:-1, -3:-2), status)
    call sheaf_read_all(job, "sections", number, whole, plain, status)
    call expect(all(nint(plain) == [9, 8, 7, 14, 13, 12]), "a written section")
    call sheaf_read_all(job, "sections", number, whole, inner, status)
    call expect(all(nint(t(:, -2)) == [11, 14, 13, 12, 15]), "a read through a pointer")
    call sheaf_read_all(job, "sections", number, whole, t(::2, ::3), status)
    call expect(all(nint(t(:, -1)) == [14, 17, 13, 19, 12]), "a read section")

    number = 2
    call layout%add("whole", column(:0, :))
    call layout%set_attribute("row", t(-4, :))
    call layout%set_attribute("all", t)
    call sheaf_save(job, "sections", number, layout, status)
    call sheaf_load(job, "sections", number, layout, status)
    call sheaf_get_attribute(job, "row", t(-1, :), status)
    call expect(all(nint(t(-1, :)) == [2, 9, 14, 17]), "a section as an attribute")
    call sheaf_get_attribute(job, "all", t, status)
    call expect(all(nint(t(-1, :)) == [7, 10, 15, 12]), "an attribute that ends at -1")
  end subroutine

  subroutine bounds()
    type(sheaf_layout) :: saved, loaded
    allocate(snow(-2:-1, -3:-1), none(0:-1))
    snow(:, :) = reshape([1, 2, 3, 4, 5, 6], [2, 3])
    number = 1
    call sheaf_save(job, "bounds", number, saved, status, add_snow)
    call loaded%add("snow", whole)
    call sheaf_load(job, "bounds", number, loaded, status)
    call expect(status == SHEAF_OK .and. all(whole == snow), "bounds that end at -1")
  end subroutine

  subroutine stopping()
    logical :: stops
    call sheaf_should_stop(job, stops, status)
    call expect(status == SHEAF_OK .and. .not. stops, "no reason to stop")
    call sheaf_should_stop(job, stops, status, flag=me == 1)
    call expect(status == SHEAF_OK .and. stops, "one rank's flag")
    call expect(index(sheaf_version(), ".") > 1 .and. index(sheaf_version(), "+") > 5, "the version")
  end subroutine

  subroutine pieces()
    integer :: all_three(3)
    call sheaf_write_all(job, "g", 5_int64, 12_int64, [sheaf_piece(4 * me, 4)], [10 + me], status)
    number = 0
    call sheaf_read_all(job, "g", number, [sheaf_piece(0, 12)], all_three, status)
    call expect(status == SHEAF_OK .and. number == 5 .and. all(all_three == [10, 11, 12]), "pieces")
    call expect(sheaf_last_error() == "", "no error")
  end subroutine
end program
