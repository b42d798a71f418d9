! unclosed HOW TEXT: rank r writes a letter of TEXT, syncs if HOW says so, and never closes.
program unclosed
  use MPI_MODULE
  implicit none
  FILE_HANDLE :: file
  integer :: rank, error
  character(32) :: how, text

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call get_command_argument(1, how)
  call get_command_argument(2, text)
  call MPI_File_open(MPI_COMM_WORLD, 'sheaf:state', MPI_MODE_CREATE + MPI_MODE_RDWR, &
                     MPI_INFO_NULL, file, error)
  call MPI_File_write_at(file, int(rank, MPI_OFFSET_KIND), text(rank + 1:), 1, MPI_CHARACTER, &
                         MPI_STATUS_IGNORE, error)
  if (how == 'synced') call MPI_File_sync(file, error)
  call MPI_Finalize(error)
end program
