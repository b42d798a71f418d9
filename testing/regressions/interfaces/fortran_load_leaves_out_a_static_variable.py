#!/usr/bin/python3
"""Rows 64 and 70: Fortran loads the same cells as C, where two blocks may ask for the same cells. A model has added its static field `t`
once, and its restart also lends `before` for those cells, to begin both time levels alike. The load succeeds, and fills only `before`. In
a save, the same two entries drop the static field in silence, where C says INVALID. CONTROL=1 adds both once."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from compilers import build
from kit import INVALID, OK, SCRATCH, Folder, require, run, verdict

SOURCE = """
use sheaf
real(8), save, target :: t(10), before(10)
type(sheaf_job) :: job
type(sheaf_layout) :: saved, layout
integer :: step = 1, first, loaded, status
call sheaf_join(job, status)
t = 280
call saved%add("t", t, [10], [1])
call sheaf_save(job, "f", step, saved, first)
t = -1
before = -1
call layout%add("t", t, [10], [1])
LOAD
print *, first, loaded, count(t == 280), count(before == 280)
call sheaf_leave(job, status)
end
"""
LENT = 'call sheaf_resume(job, "f", step, layout, loaded, lent=[sheaf_lend("t", before, [10], [1])])'
ADDED = 'call layout%add("t", before, [10], [1])\ncall sheaf_resume(job, "f", step, layout, loaded)'
(SCRATCH / "model.f90").write_text(SOURCE.replace("LOAD", ADDED if os.environ.get("CONTROL") else LENT))
first, loaded, static, lent = map(int, run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split())
require(first == OK, f"the save gave {first}")
verdict(loaded == INVALID or static == lent == 10,
        f"the load gives status {loaded}, and fills {static} of t's 10 cells and {lent} of before's")
