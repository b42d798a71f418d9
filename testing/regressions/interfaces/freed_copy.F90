! add_fields adds memory that does not last, in a heap that is full of holes. Prints each call that has the wrong status or cells.
module fields
  use sheaf
  implicit none
  type cell
    real(8) :: t = 0, q = 0
  end type
  type(cell), allocatable, target :: cells(:)
  real(8), allocatable, target :: lasting(:)
  character(len=8) :: how
contains
  subroutine register(layout, field)
    type(sheaf_layout), intent(inout) :: layout
    real(8), target :: field(:)
    call layout%add("t", field)
  end subroutine

  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    real(8), allocatable, target :: work(:, :)
    allocate(work(size(cells), 3), source=1d0)
    select case (how)
    case ("copy")
      call register(layout, cells%t)
    case ("section")
      call layout%add("t", work(:, 2))
    case ("reused")
      call layout%add("t", lasting)
      lasting(size(lasting) / 2) = lasting(size(lasting) / 2) + 1
    case ("lasting")
      call register(layout, lasting)
    end select
  end subroutine
end module

program model
  use fields
  implicit none
  type block
    real(8), allocatable :: bytes(:)
  end type
  type(block) :: others(500)
  type(sheaf_job) :: job
  integer :: status
  integer(8) :: seed = 1, number = 0

  call sheaf_join(job, status)
  call try_all_sizes()
  ! Another thread has a heap of another kind.
  !$omp parallel num_threads(2)
  block
    use omp_lib
    if (omp_get_thread_num() == 1) call try_all_sizes()
  end block
  !$omp end parallel
  call sheaf_leave(job, status)
  print "(a)", "ended"

contains

  subroutine try_all_sizes()
    character(len=8), parameter :: ways(4) = [character(len=8) :: "lasting", "copy", "section", "reused"]
    type(sheaf_layout) :: layout
    integer(8) :: newest
    integer :: n, way, expected
    n = 2
    do while (n < 300000)
      allocate(cells(n), lasting(n))
      do way = 1, size(ways)
        how = ways(way)
        cells%t = 1
        lasting = 1
        number = number + 1
        call stir_the_heap(n)
        call sheaf_save(job, "sea", number, layout, status, add_fields)
        if (status /= SHEAF_OK) print "(a, 2(1x, i0))", "save " // trim(how), n, status
        lasting = 0
        call sheaf_load(job, "sea", number, layout, status, lent=[sheaf_lend("t", lasting)])
        if (any(lasting /= 1)) print "(a, 1x, i0)", "cells of " // trim(how), n

        lasting = 2
        number = number + 1
        call sheaf_save(job, "sea", number, layout, status, lent=[sheaf_lend("t", lasting)])
        lasting = 1
        newest = 0
        call stir_the_heap(n)
        call sheaf_load(job, "sea", newest, layout, status, add_fields)
        ! The compiler copies its own copy back.
        expected = merge(SHEAF_OK, SHEAF_INVALID, how == "lasting" .or. how == "copy")
        if (status /= expected) print "(a, 2(1x, i0))", "load " // trim(how), n, status
        if (how == "lasting" .and. any(lasting /= 2)) print "(a, 1x, i0)", "loaded cells", n
        if (how == "copy" .and. any(cells%t /= 2)) print "(a, 1x, i0)", "loaded copy", n
      end do
      deallocate(cells, lasting)
      n = 2 * n + 1
    end do
  end subroutine

  subroutine stir_the_heap(n)
    integer, intent(in) :: n
    integer :: at
    do at = 1, size(others)
      seed = mod(seed * 48271, 2147483647_8)
      if (mod(seed, 3_8) /= 0) cycle
      if (allocated(others(at)%bytes)) then
        deallocate(others(at)%bytes)
      else
        allocate(others(at)%bytes(mod(seed / 3, min(4_8 * n, 30000_8))))
      end if
    end do
  end subroutine
end program
