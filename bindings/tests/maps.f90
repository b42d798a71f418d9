! Saves and loads by maps, on three ranks. Prints each check that fails.
module mapped_fields
  use sheaf
  implicit none
  type(sheaf_map) :: mesh
  ! Each rank has two cells of six, then padding, and then a ghost.
  integer, target :: t(2, 4)
  logical, target :: wet(4)
  character(len=2), target :: names(4)

contains

  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", t, [2, 6], map=mesh, axis=2, dimensions=["level", "cell "])
    call layout%add("wet", wet, [2, 3], map=mesh)
    call layout%add("names", names, [6], map=mesh)
  end subroutine
end module

program maps_test
  use, intrinsic :: iso_fortran_env
  use mapped_fields
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: nothing
  integer :: status, me, newest, ids(4), i

  call sheaf_join(job, status)
  me = sheaf_rank(job)
  ids = [6 - me, 1 + me, 0, 1 + mod(me + 1, 3)]
  call sheaf_map_new(mesh, ids, status, owned=2)
  call expect(status == SHEAF_OK, "a map")
  call round_trip(1, is_in_c_order=.false., is_added_once=.true.)
  call round_trip(2, is_in_c_order=.false., is_added_once=.false.)
  call round_trip(3, is_in_c_order=.true., is_added_once=.false.)
  call another_map()
  call mistakes()
  call sheaf_leave(job, status)

contains

  subroutine expect(claim, what)
    logical, intent(in) :: claim
    character(len=*), intent(in) :: what
    if (.not. claim) print *, "rank", me, what, ": ", sheaf_last_error()
  end subroutine

  subroutine expect_refusal(words)
    character(len=*), intent(in) :: words
    call expect(status == SHEAF_INVALID, words)
    call expect(index(sheaf_last_error(), words) > 0, words)
  end subroutine

  elemental character(len=2) function name_of(id)
    integer, intent(in) :: id
    name_of = "c" // achar(iachar("0") + id)
  end function

  ! The first `cells` get their values, and the rest others.
  subroutine fill(cells)
    integer, intent(in) :: cells
    t = -1
    wet = .true.
    names = "--"
    do i = 1, cells
      t(:, i) = [2 * ids(i) - 1, 2 * ids(i)]
      wet(i) = ids(i) > 3
      names(i) = name_of(ids(i))
    end do
  end subroutine

  subroutine round_trip(number, is_in_c_order, is_added_once)
    integer, intent(in) :: number
    logical, intent(in) :: is_in_c_order, is_added_once
    type(sheaf_layout) :: layout, plain
    integer, target :: all_t(2, 6)
    logical, target :: all_wet(2, 3)
    character(len=2), target :: all_names(6)
    layout%c_order = is_in_c_order
    plain%c_order = is_in_c_order
    call fill(2)
    if (is_added_once) call add_fields(layout)
    if (is_added_once) call sheaf_save(job, "mesh", number, layout, status)
    if (.not. is_added_once) call sheaf_save(job, "mesh", number, layout, status, add_fields)
    newest = number
    call sheaf_load(job, "mesh", newest, plain, status, &
      lent=[sheaf_lend("t", all_t), sheaf_lend("wet", all_wet), sheaf_lend("names", all_names)])
    call expect(status == SHEAF_OK .and. all([all_t] == [(i, i = 1, 12)]), "the global order")
    call expect(all([all_wet] .eqv. [(i > 3, i = 1, 6)]), "a map through two axes")
    call expect(all(all_names == name_of([(i, i = 1, 6)])), "texts by a map")

    call fill(0)
    if (is_added_once) call sheaf_load(job, "mesh", newest, layout, status)
    if (.not. is_added_once) call sheaf_load(job, "mesh", newest, layout, status, add_fields)
    call expect(all(t(2, :) == merge(2 * ids, -1, ids > 0)), "ghosts are loaded, and padding is not")
    call expect(all(wet .eqv. (ids > 3 .or. ids == 0)), "logicals by a map")
    call expect(all(names == merge(name_of(ids), "--", ids > 0)), "loaded texts")
  end subroutine

  ! Rank 0 has no cells.
  subroutine another_map()
    type(sheaf_map) :: other
    integer, allocatable, target :: columns(:, :)
    allocate(columns(2, 3 * me))
    call sheaf_map_new(other, [(int(7 - i, int64), i = 1, 3 * me)], status)
    newest = 2
    call sheaf_load(job, "mesh", newest, nothing, status, lent=[sheaf_lend("t", columns, [2, 6], map=other, axis=2)])
    call expect(status == SHEAF_OK .and. all(columns(2, :) == [(14 - 2 * i, i = 1, 3 * me)]), "another map")
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", columns, [2, 6], map=other, axis=2)])
    call expect_refusal("both have cell")
    call sheaf_map_free(other)
  end subroutine

  subroutine mistakes()
    type(sheaf_map) :: failed
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", t, [2, 6], map=mesh)])
    call expect_refusal("needs the axis")
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", t, [6, 4], map=mesh, axis=1)])
    call expect_refusal("is not as long as its map")
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", t, [3, 6], map=mesh, axis=2)])
    call expect_refusal("the whole of every other axis")
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", t, [2, 6], [1, 1], map=mesh, axis=2)])
    call expect_refusal("no start or halo")
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", t, [2, 5], map=mesh, axis=2)])
    call expect_refusal("rank 0")

    call sheaf_map_new(failed, ids, status, owned=5)
    call sheaf_save(job, "mesh", 9, nothing, status, lent=[sheaf_lend("t", t, [2, 6], map=failed, axis=2)])
    call expect(status == SHEAF_INVALID, "more cells owned than held")
    call sheaf_map_free(mesh)
    call sheaf_save(job, "mesh", 9, nothing, status, add_fields)
    call expect_refusal("has been freed")
  end subroutine
end program
