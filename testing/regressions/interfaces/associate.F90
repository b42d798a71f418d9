! Prints the status and the wrong cells of a write, a read and an attribute, whose buffer is a field without its halo.
! With -DNAMED the section has a name from ASSOCIATE.
#ifdef NAMED
#define INNER inner
#else
#define INNER field(1:4, 1:4)
#endif
program model
  use, intrinsic :: iso_fortran_env
  use sheaf
  implicit none
  real(real64) :: field(0:5, 0:5), wanted(4, 4), found(4, 4), expected(0:5, 0:5)
  type(sheaf_piece) :: all_of_it(1) = [sheaf_piece(0_int64, 128_int64)]
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer(int64), target :: step = 1
  integer :: status, ignored, i

  wanted = reshape([(i, i = 1, 16)], [4, 4])
  expected = -1
  expected(1:4, 1:4) = wanted
  call sheaf_join(job, status)
  associate (inner => field(1:4, 1:4))
    field = expected
    call sheaf_write_all(job, "written", step, 128_int64, all_of_it, INNER, status)
    found = wanted
    call sheaf_read_all(job, "written", step, all_of_it, found, ignored)
    print *, status, count(found /= wanted)

    call sheaf_write_all(job, "read", step, 128_int64, all_of_it, wanted, ignored)
    field = -1
    call sheaf_read_all(job, "read", step, all_of_it, INNER, status)
    print *, status, merge(count(field /= expected), count(field /= -1), status == SHEAF_OK)

    field = expected
    call layout%add("step", step)
    call layout%set_attribute("inner", INNER)
    call sheaf_save(job, "named", step, layout, status)
    found = wanted
    call sheaf_load(job, "named", step, layout, ignored)
    call sheaf_get_attribute(job, "inner", found, ignored)
    print *, status, count(found /= wanted)
  end associate
end program
