#!/usr/bin/python3
"""Row 121: dimension names come back as saved. docs/fortran.md says that "`shape`, `start` and the rest" leave out the axis that has a
text's length. But `sheaf_get_dimension` counts it, so each axis of a table of texts gets another's name. CONTROL=1 has a table of
numbers."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from compilers import build
from kit import SCRATCH, Folder, run, verdict

SOURCE = """
use sheaf
CELL, save, target :: labels(3, 2)
character(:), allocatable :: name
type(sheaf_job) :: job
type(sheaf_layout) :: layout
integer :: step = 1, axis, status
call sheaf_join(job, status)
call layout%add("labels", labels, dimensions=["station", "tracer "])
call sheaf_save(job, "f", step, layout, status)
call sheaf_load(job, "f", step, layout, status)
do axis = 1, 2
  call sheaf_get_dimension(job, "labels", axis, name, status)
  print *, name
end do
call sheaf_leave(job, status)
end
"""
(SCRATCH / "model.f90").write_text(SOURCE.replace("CELL", "real" if os.environ.get("CONTROL") else "character(8)"))
names = run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split()
verdict(names == ["station", "tracer"], f"the axes station and tracer come back as {' and '.join(names)}")
