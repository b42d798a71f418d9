! As coupled.c.
program coupled
  use, intrinsic :: iso_c_binding
  use mpi
  use sheaf
  use sheaf_mpi
  implicit none
  type(sheaf_job) :: component, world
  character(len=16) :: how, name
  integer :: in_world, comm, rank, size, status

  call MPI_Init(status)
  call MPI_Comm_rank(MPI_COMM_WORLD, in_world, status)
  call MPI_Comm_split(MPI_COMM_WORLD, min(mod(in_world, 3), 1), -in_world, comm, status)
  call MPI_Comm_rank(comm, rank, status)
  call MPI_Comm_size(comm, size, status)
  name = merge("ice  ", "ocean", mod(in_world, 3) == 0)

  call get_command_argument(1, how)
  if (how == "by-name") then
    call sheaf_join_as(component, name, rank, size, status)
  else
    call sheaf_join_comm(component, comm, status)
  end if
  call check()
  call sheaf_join(world, status)
  call check()

  call save(component, name)
  call save(world, "world")
  call sheaf_leave(component, status)
  call sheaf_leave(world, status)
  call MPI_Finalize(status)

contains

  subroutine save(job, file)
    type(sheaf_job), intent(in) :: job
    character(len=*), intent(in) :: file
    type(sheaf_layout) :: layout
    integer(c_int32_t), save, target :: mine(1)
    mine = in_world
    call layout%add("ranks", mine, [sheaf_size(job)], [sheaf_rank(job) + 1])
    call sheaf_save(job, file, 2_c_int64_t, layout, status)
    call check()
  end subroutine

  subroutine check()
    if (status /= SHEAF_OK) error stop sheaf_last_error()
  end subroutine

end program
