! reads_old FILE...   Rank 0 prints for each file the first byte of every 64, or "missing" or "refused". It uses no MPI-IO.
! After a colon it prints how many such parts `inquire` has found.
program reads_old
  use mpi
  implicit none
  character(len=200) :: path
  character(len=64) :: part
  character(len=:), allocatable :: found
  integer :: rank, error, index
  integer(8) :: bytes
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  do index = 1, merge(command_argument_count(), 0, rank == 0)
    call get_command_argument(index, path)
    found = 'missing'
    open(10, file=path, status='old', access='stream', iostat=error)
    if (error == 0) then
      found = ''
      do while (error == 0)
        read(10, iostat=error) part
        if (error == 0) found = found // part(1:1)
      end do
      if (.not. is_iostat_end(error)) found = 'refused'
      close(10, iostat=error)
    end if
    inquire(file=path, size=bytes)
    print '(a, ":", i0)', found, max(bytes, 0_8) / 64
  end do
  call MPI_Finalize(error)
end program
