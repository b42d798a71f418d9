! A dye spreads through an unstructured mesh, whose cells the ranks hold in no order. Every tenth step
! is saved, and a later run carries on from the newest, on any number of ranks, bit for bit.
!
!     mpif90 mesh.f90 $(pkg-config --cflags --libs sheaf-fortran) -o mesh
!     mpiexec -n 8 ./mesh FILE LAST_STEP
program mesh
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use sheaf
  implicit none

  integer, parameter :: n_cells = 20011, levels = 6, every = 10
  ! This rank's cells: first the n_owned that it computes, and then the ghosts that those need.
  integer(int64), allocatable :: ids(:)
  real(real64), allocatable, target :: dye(:, :)
  ! Each own cell's neighbours, and the cells that other ranks need, by their places in `ids`.
  integer, allocatable :: neighbours(:, :), sent(:), send_counts(:), ghost_counts(:)
  integer(int64) :: step, newest = 0, last_step
  integer :: n_owned, ranks, me, level, status
  character(len=256) :: file
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  type(sheaf_map) :: cells

  call MPI_Init()
  call read_arguments()
  call split_the_mesh()

  call sheaf_join(job, status)
  call check()
  call sheaf_map_new(cells, ids, status, owned=n_owned)
  call check()
  ! A load fills the ghosts too, so the first step needs no exchange.
  call sheaf_resume(job, file, newest, layout, status, &
                    lent=[sheaf_lend("dye", dye, [n_cells, levels], map=cells, axis=1)])
  call check()
  if (newest == 0) then
    do level = 1, levels
      dye(:, level) = real(mod(ids**2 + 7 * level, 101_int64), real64)
    end do
  else if (me == 0) then
    print "(a, i0)", "restarted from step ", newest
  end if

  do step = newest + 1, last_step
    call mix()
    call exchange_ghosts()
    if (mod(step, int(every, int64)) /= 0) cycle
    call sheaf_save(job, file, step, layout, status, &
                    lent=[sheaf_lend("dye", dye, [n_cells, levels], map=cells, axis=1)])
    call check()
    if (me == 0) print "(a, i0)", "saved step ", step
  end do
  call sheaf_map_free(cells)
  call sheaf_leave(job, status)
  call check()
  call MPI_Finalize()

contains

  subroutine check()
    if (status /= SHEAF_OK) error stop sheaf_last_error()
  end subroutine

  subroutine read_arguments()
    character(len=20) :: number
    if (command_argument_count() /= 2) error stop "usage: mesh FILE LAST_STEP"
    call get_command_argument(1, file)
    call get_command_argument(2, number)
    read (number, *) last_step
  end subroutine

  ! A real model reads these two from its files of the mesh and of its partition.
  pure function neighbours_of(cell)
    integer, intent(in) :: cell
    integer :: neighbours_of(3)
    neighbours_of = mod([cell, 3 * cell + 17, 141 * cell], n_cells) + 1
  end function

  elemental integer function owner(cell)
    integer, intent(in) :: cell
    owner = mod(mod(7919 * cell, n_cells), ranks)
  end function

  ! The cells of `holder` that are ghosts of `reader`, in the order of their ids.
  function ghosts(holder, reader)
    integer, intent(in) :: holder, reader
    integer, allocatable :: ghosts(:), all(:)
    logical, allocatable :: is_needed(:)
    integer :: cell, side, around(3)
    allocate (is_needed(n_cells), source=.false.)
    allocate (all, source=[(cell, cell = 1, n_cells)])
    do cell = 1, n_cells
      if (owner(cell) /= reader .or. holder == reader) cycle
      around = neighbours_of(cell)
      do side = 1, 3
        is_needed(around(side)) = .true.
      end do
    end do
    ghosts = pack(all, is_needed .and. owner(all) == holder)
  end function

  subroutine split_the_mesh()
    integer, allocatable :: held(:), place(:)
    integer :: cell, other
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    call MPI_Comm_rank(MPI_COMM_WORLD, me)
    allocate (held, source=[(cell, cell = n_cells, 1, -1)])
    held = pack(held, owner(held) == me)
    n_owned = size(held)
    allocate (sent(0), send_counts(ranks), ghost_counts(ranks), place(n_cells), neighbours(3, n_owned))
    do other = 0, ranks - 1
      held = [held, ghosts(other, me)]
      sent = [sent, ghosts(me, other)]
      ghost_counts(other + 1) = size(ghosts(other, me))
      send_counts(other + 1) = size(ghosts(me, other))
    end do
    place(held) = [(cell, cell = 1, size(held))]
    sent = place(sent)
    do cell = 1, n_owned
      neighbours(:, cell) = place(neighbours_of(held(cell)))
    end do
    ids = int(held, int64)
    allocate (dye(size(ids), levels))
  end subroutine

  subroutine exchange_ghosts()
    integer :: k, other
    do k = 1, levels
      call MPI_Alltoallv(dye(sent, k), send_counts, [(sum(send_counts(:other)), other = 0, ranks - 1)], &
                         MPI_DOUBLE_PRECISION, &
                         dye(n_owned + 1:, k), ghost_counts, [(sum(ghost_counts(:other)), other = 0, ranks - 1)], &
                         MPI_DOUBLE_PRECISION, MPI_COMM_WORLD)
    end do
  end subroutine

  ! The brackets fix the order of the sums, so that no result depends on the partition.
  subroutine mix()
    dye(:n_owned, :) = ((dye(neighbours(1, :), :) + dye(neighbours(2, :), :)) &
                      + (dye(neighbours(3, :), :) + 32 * dye(:n_owned, :))) / 35
  end subroutine
end program
