! Checks what is copied, what is lent and what is added once, on three ranks. Prints each check that fails.
module copied_fields
  use, intrinsic :: iso_fortran_env
  use sheaf
  implicit none
  integer, parameter :: N = 50
  type cell
    integer :: t, q
  end type
  type(cell) :: cells(N)
  integer, target :: work(N), step_copy
  integer, allocatable, target :: field(:, :, :)
  integer :: me, runs, step
  logical :: copies_back
  logical, target :: is_first
  integer, target :: levels(3, 2)
  type(sheaf_map) :: padded

contains

  ! Two fields pass through one static array.
  subroutine add_through_work(layout)
    type(sheaf_layout), intent(inout) :: layout
    runs = runs + 1
    work = cells%t
    call layout%add("t", work)
    if (copies_back) cells%t = work
    work = cells%q
    call layout%add("q", work)
    if (copies_back) cells%q = work
  end subroutine

  recursive subroutine add_through_local(layout)
    type(sheaf_layout), intent(inout) :: layout
    integer, allocatable, target :: local(:)
    allocate(local(N))
    local(:) = cells%t
    call layout%add("t", local)
    if (copies_back) cells%t = local
  end subroutine

  ! The model copies `step_copy` back when the load has returned. It is in the layout already, or is lent.
  subroutine refresh(layout)
    type(sheaf_layout), intent(inout) :: layout
    step_copy = step
    work = cells%t
    call layout%add("t", work)
    if (copies_back) cells%t = work
  end subroutine

  ! Which level is which follows from variables that are not added here.
  subroutine add_levels(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("now", levels(:, merge(1, 2, is_first)), shape=[6], map=padded)
    call layout%add("before", levels(:, step_copy), shape=[6], map=padded)
  end subroutine

  subroutine add_twice(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", work)
    call layout%add("q", work)
  end subroutine

  subroutine add_fewer_each_time(layout)
    type(sheaf_layout), intent(inout) :: layout
    runs = runs + 1
    if (runs == 1) call layout%add("t", work)
  end subroutine

  subroutine add_field(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("f", field, shape=[2, 3, 6], start=[1, 1, 1 + 2 * me], halo=[1, 2, 1], halo_after=[2, 0, 1])
  end subroutine
end module

program copies_test
  use copied_fields
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: nothing
  integer :: status, newest, i

  call sheaf_join(job, status)
  me = sheaf_rank(job)
  call work_arrays()
  call refreshed_variables()
  call chosen_levels()
  call halos()
  call background()
  call sharing()
  call assumed_sizes()
  call many_blocks()
  call numbers()
  call unheard_failures()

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

  subroutine work_arrays()
    cells = [(cell(i, -i), i = 1, N)]
    copies_back = .true.
    runs = 0
    call sheaf_save(job, "work", 1, nothing, status, add_through_work)
    call expect(status == SHEAF_OK .and. runs == 1, "a save through a work array")
    cells = cell(0, 0)
    newest = 0
    call sheaf_load(job, "work", newest, nothing, status, add_through_work)
    call expect(status == SHEAF_OK .and. runs == 4 .and. newest == 1, "a load through a work array")
    call expect(all(cells%t == [(i, i = 1, N)] .and. cells%q == -cells%t), "the cells through a work array")

    ! The other ranks have nothing to copy, and make the same call as C would.
    cells = cell(0, 0)
    if (me == 1) call sheaf_load(job, "work", newest, nothing, status, add_through_local)
    if (me /= 1) call sheaf_load(job, "work", newest, nothing, status, lent=[sheaf_lend("t", work)])
    call expect(status == SHEAF_OK .and. merge(cells(N)%t, work(N), me == 1) == N, "one rank that copies")

    cells = cell(0, 0)
    copies_back = .false.
    if (me == 1) call sheaf_load(job, "work", newest, nothing, status, add_through_local)
    if (me /= 1) call sheaf_load(job, "work", newest, nothing, status)
    call expect_refusal("rank 1: its array t has not kept what was loaded")
    call sheaf_load(job, "work", newest, nothing, status, add_through_work)
    call expect_refusal("has not kept what was loaded")
    call sheaf_load(job, "work", newest, nothing, status, refresh)
    call expect_refusal("has not kept what was loaded")
    call sheaf_load(job, "work", newest, nothing, status, add_twice)
    call expect_refusal("has not kept what was loaded")
    runs = 0
    call sheaf_load(job, "work", newest, nothing, status, add_fewer_each_time)
    call expect_refusal("adds other variables in each run")

    copies_back = .true.
    call sheaf_load(job, "work", newest, nothing, status, add_through_local, [sheaf_lend("absent", step_copy)])
    call expect_refusal("absent")
    call expect(all(cells%t == 0), "a load that does not fit touches nothing")
  end subroutine

  ! The later runs of add_fields must not undo the load.
  subroutine refreshed_variables()
    type(sheaf_layout) :: layout
    call layout%add("step", step_copy)
    cells%t = 5
    step = 7
    call sheaf_save(job, "refreshed", 1, layout, status, refresh)
    cells%t = 0
    step = 0
    newest = 0
    call sheaf_load(job, "refreshed", newest, layout, status, refresh)
    call expect(status == SHEAF_OK .and. step_copy == 7 .and. all(cells%t == 5), "refreshed and added once")
    call sheaf_load(job, "refreshed", newest, nothing, status, refresh, [sheaf_lend("step", step_copy)])
    call expect(status == SHEAF_OK .and. step_copy == 7 .and. all(work == 5), "refreshed and lent")
  end subroutine

  ! The padding of each level stays its own.
  subroutine chosen_levels()
    type(sheaf_layout) :: layout
    call sheaf_map_new(padded, [2 * me + 2, 0, 2 * me + 1], status)
    call layout%add("is first", is_first)
    levels = reshape([1, 2, 3, 4, 5, 6], [3, 2])
    is_first = .false.
    step_copy = 1
    call sheaf_save(job, "levels", 1, layout, status, add_levels, [sheaf_lend("other", step_copy)])
    levels = -levels
    is_first = .true.
    step_copy = 2
    call sheaf_resume(job, "levels", newest, layout, status, add_levels, [sheaf_lend("other", step_copy)])
    call expect(status == SHEAF_OK .and. all([levels] == [1, -2, 3, 4, -5, 6]), "levels that the load chooses")
    call sheaf_map_free(padded)
  end subroutine

  subroutine halos()
    type(sheaf_layout) :: layout
    integer, target :: whole(2, 3, 6), expected(5, 5, 4)
    integer :: order
    allocate(field(-5:-1, 5, 0:3))
    expected = -1
    expected(2:3, 3:5, 2:3) = reshape([(12 * me + i, i = 1, 12)], [2, 3, 2])
    do order = 1, 2
      layout%c_order = order == 2
      field(:, :, :) = expected
      call sheaf_save(job, "halos", 2 * order, layout, status, add_field)
      whole = 0
      newest = 0
      call sheaf_load(job, "halos", newest, layout, status, lent=[sheaf_lend("f", whole)])
      call expect(all([whole] == [(i, i = 1, 36)]), "a copy without its halo")

      call sheaf_save(job, "halos", 2 * order + 1, layout, status, &
        lent=[sheaf_lend("f", field, [2, 3, 6], [1, 1, 1 + 2 * me], [1, 2, 1], [2, 0, 1])])
      field = -1
      newest = 0
      call sheaf_load(job, "halos", newest, layout, status, add_field)
      call expect(status == SHEAF_OK .and. all(field == expected), "a load inside a halo")
    end do
    call sheaf_save(job, "halos", 9, nothing, status, lent=[sheaf_lend("f", whole(1, :, :))])
    call expect_refusal("is not contiguous")
  end subroutine

  ! Each begin follows the last at once, while that may still be reading its copies.
  subroutine background()
    integer, allocatable, target :: lent(:)
    integer :: number
    allocate(lent(100000))
    copies_back = .true.
    do number = 1, 4
      cells = cell(number, -number)
      lent = number
      call sheaf_begin_save(job, "background", number, nothing, add_fields=add_through_work, &
        lent=[sheaf_lend("lent", lent)], status=status)
      call expect(status == SHEAF_OK, "a begin")
    end do
    cells = cell(0, 0)
    work = 0
    lent = 0
    do number = 3, 4
      newest = number
      call sheaf_load(job, "background", newest, nothing, status, add_through_work, [sheaf_lend("lent", lent)])
      call expect(all(lent == number) .and. all(cells%t == number .and. cells%q == -number), "a snapshot")
    end do

    call sheaf_begin_save(job, "background", 5, nothing, .false., add_through_work)
    call sheaf_wait(job, status)
    call expect(status == SHEAF_OK, "copies without a snapshot")
    call sheaf_begin_save(job, "background", 6, nothing, .false., lent=[sheaf_lend("lent", lent)])
    call sheaf_wait(job, status)
    call expect_refusal("needs a snapshot")
  end subroutine

  subroutine sharing()
    integer, save, target :: tiles(2, 6) = 1
    type(sheaf_layout) :: one_work_array, apart, by_one_cell
    call one_work_array%add("t", work)
    call one_work_array%add("q", work)
    call sheaf_save(job, "sharing", 1, one_work_array, status)
    call expect_refusal("q shares memory with t")

    ! Each lies in the other's halo.
    call apart%add("upper", tiles, halo=[0, 0], halo_after=[1, 0])
    call apart%add("lower", tiles, halo=[1, 0], halo_after=[0, 0])
    call sheaf_save(job, "sharing", 1, apart, status)
    call expect(status == SHEAF_OK, "shared halos")
    call by_one_cell%add("lower", tiles, halo=[1, 0], halo_after=[0, 0])
    call by_one_cell%add("corner", tiles(2, 6))
    call sheaf_save(job, "sharing", 2, by_one_cell, status)
    call expect_refusal("corner shares memory with lower")

    call sheaf_save(job, "sharing", 2, nothing, status, lent=[sheaf_lend("t", work), sheaf_lend("q", work)])
    call expect(status == SHEAF_OK, "one variable lent under two names")
    newest = 0
    call sheaf_load(job, "sharing", newest, nothing, status, lent=[sheaf_lend("t", work), sheaf_lend("q", work)])
    call expect_refusal("q shares memory with t")
  end subroutine

  ! Only through a dummy of any rank does gfortran take an assumed size.
  subroutine save_any_rank(data, shape, start)
    integer, target :: data(..)
    integer, intent(in) :: shape(:), start(:)
    step = step + 1
    call sheaf_save(job, "sizes", step, nothing, status, lent=[sheaf_lend("t", data, shape, start)])
  end subroutine

  subroutine save_assumed_sizes(plain, table, from_zero, from_two, from_below)
    integer, target :: plain(*), table(2, *), from_zero(2, 0:*), from_two(2:*), from_below(-3:*)
    call save_any_rank(plain, [30], [1 + 10 * me])
    call expect_refusal("assumed size")
    call save_any_rank(table, [2, 15], [1, 1 + 5 * me])
    call expect_refusal("assumed size")
    call save_any_rank(from_zero, [2, 15], [1, 1 + 5 * me])
    call expect_refusal("assumed size")
    call save_any_rank(from_two, [30], [1 + 10 * me])
    call expect_refusal("assumed size")
    call save_any_rank(from_below, [30], [1 + 10 * me])
    call expect_refusal("assumed size")
  end subroutine

  subroutine assumed_sizes()
    call save_assumed_sizes(work, work, work, work, work)
    ! The last rank has work(7:5), whose bounds are those of an assumed size in gfortran.
    call save_any_rank(work(1 + 3 * me:min(3 + 3 * me, 5)), [5], [min(1 + 3 * me, 6)])
    call expect(status == SHEAF_OK, "an idle rank's section")
  end subroutine

  ! The second round replaces each entry of the first.
  subroutine many_blocks()
    integer, parameter :: BLOCKS = 3000
    integer, save, target :: tiles(BLOCKS, 2), whole(3 * BLOCKS)
    type(sheaf_layout) :: layout
    integer :: level
    do level = 1, 2
      do i = 1, BLOCKS
        tiles(i, level) = level * (3 * i - me)
        call layout%add("t", tiles(i:i, level), shape=[3 * BLOCKS], start=[3 * i - me])
      end do
      call sheaf_save(job, "blocks", level, layout, status)
      call expect(status == SHEAF_OK, "many blocks")
    end do
    newest = 0
    call sheaf_load(job, "blocks", newest, nothing, status, lent=[sheaf_lend("t", whole)])
    call expect(all(whole == [(2 * i, i = 1, size(whole))]), "the cells of many blocks")
  end subroutine

  subroutine numbers()
    call sheaf_save(job, "numbers", 2_int64**40, nothing, status, lent=[sheaf_lend("t", work)])
    newest = 0
    call sheaf_load(job, "numbers", newest, nothing, status)
    call expect_refusal("needs an integer(int64)")
    call sheaf_save(job, "numbers", 2.0**50, nothing, status)
    call expect_refusal("checkpoints are numbered from 1")
  end subroutine

  ! The number 1 is taken. A begin that has no status must leave a failure to one that has.
  subroutine unheard_failures()
    call sheaf_begin_save(job, "numbers", 1, nothing)
    call sheaf_begin_save(job, "unheard", 1, nothing)
    call sheaf_begin_save(job, "unheard", 2, nothing)
    call sheaf_begin_save(job, "unheard", 3, nothing, status=status)
    call expect(status == SHEAF_CONFLICT, "a failure at a later begin")
    call sheaf_wait(job, status)
    call expect(status == SHEAF_OK, "the save that began all the same")

    call sheaf_begin_save(job, "numbers", 1, nothing, status=status)
    call expect(status == SHEAF_OK, "a failure is returned once")
    call sheaf_begin_save(job, "unheard", 4, nothing)
    call sheaf_leave(job, status)
    call expect(status == SHEAF_CONFLICT, "a failure at the leave")
  end subroutine
end program
