#!/usr/bin/python3
"""docs/memory.md. Under a limit on memory, one rank's add_fields adds an array that cannot be copied. A save, a begin and a load
must give SHEAF_NO_MEMORY on both ranks, and a smaller save must then work."""

from compilers import build
from kit import NO_MEMORY, OK, RELEASE, SCRATCH, Folder, attempt, verdict

SOURCE = """
module fields
  use sheaf
  implicit none
  real(8), allocatable, target :: t(:)
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("t", t, shape=[150000000], start=[1])
  end subroutine
end module

program model
  use fields
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer :: statuses(5), newest = 0
  call sheaf_join(job, statuses(1))
  allocate(t(0))
  call sheaf_save(job, "sea", 1, layout, statuses(1), add_fields)
  deallocate(t)
  allocate(t(150000000 * sheaf_rank(job)))
  call sheaf_save(job, "sea", 2, layout, statuses(2), add_fields)
  call sheaf_begin_save(job, "sea", 2, layout, add_fields=add_fields)
  call sheaf_wait(job, statuses(3))
  call sheaf_load(job, "sea", newest, layout, statuses(4), add_fields)
  deallocate(t)
  allocate(t(sheaf_rank(job)), source=1d0)
  call sheaf_save(job, "sea", 2, layout, statuses(5), add_fields)
  print *, statuses
  call sheaf_leave(job, statuses(1))
end program
"""
(SCRATCH / "model.f90").write_text(SOURCE)
model = build("gfortran", SCRATCH / "model.f90")
# The C library reserves 64 MB of addresses for each arena, which could leave the model no room for its own array.
settings = Folder().env | {"MALLOC_ARENA_MAX": "1"}
done = attempt(RELEASE / "sheaf", "run", "-n", 2, "--", "prlimit", "--as=2200000000", model, **settings)
statuses = list(map(int, done.stdout.split()))
verdict(statuses == [OK, NO_MEMORY, NO_MEMORY, NO_MEMORY, OK] * 2, f"the calls gave {statuses}")
