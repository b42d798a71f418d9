! Heat spreads through a box whose walls are cold. Every tenth step is saved in the background, and
! a later run carries on from the newest, on any number of ranks. plot.py draws the result.
!
!     mpif90 heat.f90 $(pkg-config --cflags --libs sheaf-fortran) -o heat
!     mpiexec -n 8 ./heat FILE LAST_STEP
program heat
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use sheaf
  implicit none

  integer, parameter :: cells(3) = [96, 80, 64], every = 10
  real(real64), allocatable, target :: t(:, :, :)
  real(real64), save, target :: x(cells(1)), y(cells(2)), z(cells(3)), time = 0
  integer(int64), target :: step = 0
  integer(int64) :: last_step, newest = 0
  integer :: first(3), n(3), status
  logical :: is_saving = .false.
  character(len=256) :: file
  type(MPI_Comm) :: grid
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout

  call MPI_Init()
  call read_arguments()
  call split_the_box()

  call sheaf_join(job, status)
  call check()
  ! What is static is added once. An allocatable array can move, so each call is lent it.
  call layout%add("step", step)
  call describe()
  call sheaf_resume(job, file, newest, layout, status, &
                    lent=[sheaf_lend("temperature", t, shape=cells, start=first, halo=[1, 1, 1])])
  call check()
  if (newest == 0) then
    call warm_up()
  else
    call say("restarted from step", step)
  end if

  do while (step < last_step)
    call exchange_halos()
    call diffuse()
    step = step + 1
    time = time + 1
    if (mod(step, int(every, int64)) == 0) then
      call finish_saving()
      call sheaf_begin_save(job, file, step, layout, status=status, &
                            lent=[sheaf_lend("temperature", t, shape=cells, start=first, halo=[1, 1, 1], &
                                             dimensions=["x", "y", "z"])])
      call check()
      newest = step
      is_saving = .true.
    end if
  end do
  call finish_saving()
  call sheaf_leave(job, status)
  call check()
  call MPI_Finalize()

contains

  ! What xarray needs to label a plot, by the CF conventions.
  subroutine describe()
    call layout%set_attribute("title", "Heat in a cold box")
    call layout%set_attribute("units", "degC", array="temperature")
    call layout%set_attribute("coordinates", "time", array="temperature")
    call layout%add("time", time)
    call layout%set_attribute("units", "seconds since 2000-01-01", array="time")
    call add_axis("x", x)
    call add_axis("y", y)
    call add_axis("z", z)
  end subroutine

  subroutine add_axis(name, centres)
    character(len=*), intent(in) :: name
    real(real64), intent(out), target :: centres(:)
    integer :: i
    centres = [(i, i = 1, size(centres))]
    call layout%add(name, centres, dimensions=[name])
    call layout%set_attribute("units", "cm", array=name)
  end subroutine

  subroutine finish_saving()
    if (.not. is_saving) return
    call sheaf_wait(job, status)
    call check()
    call say("saved step", newest)
  end subroutine

  subroutine check()
    if (status /= SHEAF_OK) error stop sheaf_last_error()
  end subroutine

  subroutine say(what, number)
    character(len=*), intent(in) :: what
    integer(int64), intent(in) :: number
    if (sheaf_rank(job) == 0) print "(a, 1x, i0)", what, number
  end subroutine

  subroutine read_arguments()
    character(len=20) :: number
    if (command_argument_count() /= 2) error stop "usage: heat FILE LAST_STEP"
    call get_command_argument(1, file)
    call get_command_argument(2, number)
    read (number, *) last_step
  end subroutine

  subroutine split_the_box()
    integer :: ranks, me, along(3), place(3)
    along = 0
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    call MPI_Dims_create(ranks, 3, along)
    call MPI_Cart_create(MPI_COMM_WORLD, 3, along, [.false., .false., .false.], .false., grid)
    call MPI_Comm_rank(grid, me)
    call MPI_Cart_coords(grid, me, 3, place)
    first = cells * place / along + 1
    n = cells * (place + 1) / along - first + 1
    allocate (t(0:n(1) + 1, 0:n(2) + 1, 0:n(3) + 1), source=0.0_real64)
  end subroutine

  subroutine warm_up()
    integer :: i, j, k
    do concurrent (k = 1:n(3), j = 1:n(2), i = 1:n(1))
      t(i, j, k) = mod(sum([7, 11, 13] * (first + [i, j, k])**2), 101)
    end do
  end subroutine

  subroutine exchange_halos()
    call shift(0, +1, t(n(1), :, :), t(0, :, :))
    call shift(0, -1, t(1, :, :), t(n(1) + 1, :, :))
    call shift(1, +1, t(:, n(2), :), t(:, 0, :))
    call shift(1, -1, t(:, 1, :), t(:, n(2) + 1, :))
    call shift(2, +1, t(:, :, n(3)), t(:, :, 0))
    call shift(2, -1, t(:, :, 1), t(:, :, n(3) + 1))
  end subroutine

  subroutine shift(axis, direction, face, halo)
    integer, intent(in) :: axis, direction
    real(real64), contiguous, intent(in) :: face(:, :)
    real(real64), contiguous, intent(inout) :: halo(:, :)
    integer :: from, to
    call MPI_Cart_shift(grid, axis, direction, from, to)
    call MPI_Sendrecv(face, size(face), MPI_DOUBLE_PRECISION, to, 0, &
                      halo, size(halo), MPI_DOUBLE_PRECISION, from, 0, grid, MPI_STATUS_IGNORE)
  end subroutine

  ! The brackets fix the order of the sums, so that no result depends on the grid of ranks.
  subroutine diffuse()
    associate (x => n(1), y => n(2), z => n(3))
      t(1:x, 1:y, 1:z) = (((t(0:x - 1, 1:y, 1:z) + t(2:x + 1, 1:y, 1:z)) &
                         + (t(1:x, 0:y - 1, 1:z) + t(1:x, 2:y + 1, 1:z))) &
                         + ((t(1:x, 1:y, 0:z - 1) + t(1:x, 1:y, 2:z + 1)) + t(1:x, 1:y, 1:z))) / 7
    end associate
  end subroutine
end program
