#!/usr/bin/python3
"""Rows 67 and 116: if a save in the background fails and nobody has waited for it, the next begin or the leave returns that failure. Two
saves of two files fail in turn, and the second was begun without `status`. The third begin returns the first failure, and the second is
never returned. CONTROL=1 gives the second begin a `status`."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from compilers import build
from kit import CONFLICT, INVALID, NAMES, SCRATCH, Folder, run, verdict

SOURCE = """
use sheaf
integer, save, target :: t(10) = 0
type(sheaf_job) :: job
type(sheaf_layout) :: layout
integer :: heard(5) = 0, status
call sheaf_join(job, status)
call layout%add("t", t)
call sheaf_save(job, "ocean", 5, layout, status)
call sheaf_begin_save(job, "history", 0, layout)
call sheaf_begin_save(job, "ocean", 5, layout SECOND)
call sheaf_begin_save(job, "history", 1, layout, status=heard(2))
call sheaf_begin_save(job, "history", 2, layout, status=heard(3))
call sheaf_wait(job, heard(4))
call sheaf_leave(job, heard(5))
print *, heard
end
"""
(SCRATCH / "model.f90").write_text(SOURCE.replace(" SECOND", ", status=heard(1)" if os.environ.get("CONTROL") else ""))
heard = [int(word) for word in run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split()]
verdict(
    {INVALID, CONFLICT} <= set(heard),
    f"saves have failed with INVALID and CONFLICT, and the model hears {[NAMES[it] for it in heard if it]}",
)
