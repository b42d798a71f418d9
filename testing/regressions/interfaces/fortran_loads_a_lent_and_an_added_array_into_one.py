#!/usr/bin/python3
"""CONTRACT.md, a load: in every language, two destinations that share memory are SHEAF_INVALID. A model's two time levels begin as one
array, by `before => now`. If both are lent, or both are added in add_fields, the resume is refused. If one is lent and the other is added,
it gives SHEAF_OK, and `before` has the cells of `now`. CONTROL=1 gives each level an array of its own."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from compilers import build
from kit import INVALID, NAMES, OK, SCRATCH, Folder, require, run, verdict

SOURCE = """
module sea
  use sheaf
  real(8), pointer, contiguous :: now(:), before(:)
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("before", before)
  end subroutine
end module

use sea
type(sheaf_job) :: job
type(sheaf_layout) :: layout
integer :: saved, status, step
call sheaf_join(job, status)
allocate(now(50), before(50))
now = 2
before = 1
call sheaf_save(job, "f", 1, layout, saved, add_fields, lent=[sheaf_lend("now", now)])
now = 0
before = 0
if (SHARES) before => now
call sheaf_resume(job, "f", step, layout, status, add_fields, lent=[sheaf_lend("now", now)])
print *, saved, status, count(now == 2), count(before == 1)
call sheaf_leave(job, status)
end
"""
(SCRATCH / "model.f90").write_text(SOURCE.replace("SHARES", ".false." if os.environ.get("CONTROL") else ".true."))
saved, status, now, before = map(int, run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split())
require(saved == OK, f"the save gave {saved}")
verdict(status == INVALID or (status, now, before) == (OK, 50, 50),
        f"the resume gives {NAMES[status]}, with {now} of 50 cells right in `now`, and {before} in `before`")
