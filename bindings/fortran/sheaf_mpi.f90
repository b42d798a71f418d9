! Joining Sheaf on an MPI communicator. Compile this file with the program, using its MPI.
module sheaf_mpi
  use, intrinsic :: iso_c_binding
  use mpi
  use sheaf
  implicit none
  private
  public :: sheaf_join_comm

  interface
    integer(c_int) function process_id() bind(c, name="getpid")
      import
    end function
  end interface

contains

  ! As sheaf_join, for the ranks of the intracommunicator `comm`, over which it is collective. They
  ! keep their numbers. With mpi_f08, pass comm%MPI_VAL.
  recursive subroutine sheaf_join_comm(job, comm, status)
    type(sheaf_job), intent(out) :: job
    integer, intent(in) :: comm
    integer, intent(out) :: status
    character(len=MPI_MAX_PROCESSOR_NAME) :: host
    ! Ranks in C and Python take part in the same broadcast: 512 bytes, padded with zeros.
    character(kind=c_char, len=512) :: name
    integer(c_int64_t) :: clock
    integer :: rank, size, length, error
    call MPI_Comm_rank(comm, rank, error)
    call MPI_Comm_size(comm, size, error)
    call MPI_Get_processor_name(host, length, error)
    call system_clock(clock)
    ! All ranks take rank 0's name. It is unique, because no other join that is in progress has the
    ! same host, process and `comm`.
    write (name, '("/", a, 3(".", i0))') host(:min(length, 255)), process_id(), comm, clock
    name = trim(name) // repeat(c_null_char, len(name) - len_trim(name))
    call MPI_Bcast(name, len(name), MPI_BYTE, 0, comm, error)
    call sheaf_join_as(job, name, rank, size, status)
  end subroutine

end module
