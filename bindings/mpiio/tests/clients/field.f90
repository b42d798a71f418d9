! field PATH: writes a field by slabs, under a header from rank 0, and reads it back.
program field
  use mpi
  implicit none
  integer, parameter :: width = 60, height = 50
  integer :: rank, ranks, file, slab, error, rows, i, j, count, status(MPI_STATUS_SIZE)
  integer :: header(2) = [width, height], request = MPI_REQUEST_NULL
  double precision, allocatable :: mine(:, :), read_back(:, :)
  character(256) :: path

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
  call MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL, error)
  call get_command_argument(1, path)
  rows = width / ranks
  allocate (mine(rows, height), read_back(rows, height))
  mine(:, :) = reshape([((rank * rows + i + 1d3 * j, i = 1, rows), j = 1, height)], shape(mine))
  call MPI_Type_create_subarray(2, [width, height], shape(mine), [rank * rows, 0], &
                                MPI_ORDER_FORTRAN, MPI_DOUBLE_PRECISION, slab, error)
  call MPI_Type_commit(slab, error)

  call MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_CREATE + MPI_MODE_RDWR, &
                     MPI_INFO_NULL, file, error)
  if (rank == 0) call MPI_File_iwrite(file, header, 2, MPI_INTEGER, request, error)
  call MPI_Wait(request, status, error)
  call MPI_File_set_view(file, 8_MPI_OFFSET_KIND, MPI_DOUBLE_PRECISION, slab, &
                         'native', MPI_INFO_NULL, error)
  call MPI_File_write_all(file, mine, size(mine), MPI_DOUBLE_PRECISION, status, error)
  call MPI_File_read_at_all(file, 0_MPI_OFFSET_KIND, read_back, size(mine), &
                            MPI_DOUBLE_PRECISION, MPI_STATUS_IGNORE, error)
  call MPI_Get_count(status, MPI_DOUBLE_PRECISION, count, error)
  if (count /= size(mine) .or. any(abs(read_back - mine) > 0)) error stop 'read back something else'
  call MPI_File_close(file, error)
  if (file /= MPI_FILE_NULL) error stop 'the handle was left'
  call MPI_Finalize(error)
end program
