! Fortran's bindings reach the same rules: an ordered write in external32, and a nonblocking read.
program rules
  use mpi_f08
  implicit none
  type(MPI_File) :: file
  type(MPI_Request) :: request
  character(4096) :: prefix
  integer :: rank
  integer, asynchronous :: found(4)

  call get_command_argument(1, prefix)
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_File_open(MPI_COMM_WORLD, trim(prefix)//'fortran', MPI_MODE_CREATE + MPI_MODE_RDWR, &
                     MPI_INFO_NULL, file)
  call MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL)
  call MPI_File_set_view(file, 0_MPI_OFFSET_KIND, MPI_INTEGER, MPI_INTEGER, 'external32', MPI_INFO_NULL)
  call MPI_File_set_atomicity(file, .true.)
  call MPI_File_write_ordered(file, rank, 1, MPI_INTEGER, MPI_STATUS_IGNORE)
  call MPI_File_set_atomicity(file, .false.)
  call MPI_File_iread_all(file, found, 4, MPI_INTEGER, request)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  if (any(found /= [0, 1, 2, 3])) error stop 'the ranks are not in order'
  call MPI_File_close(file)
  call MPI_Finalize()
end program
