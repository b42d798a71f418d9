#!/usr/bin/python3
"""Row 70: one rank's mistake is the same error on all. A model counts 8 bytes a cell, but its field has 4, so its pieces are longer than
their buffer. The save succeeds with what follows the field in memory, and the read overwrites that. Python refuses both, and so does
Fortran if the buffer has gaps. CONTROL=1 gives a buffer with gaps."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from compilers import build
from kit import INVALID, SCRATCH, Folder, run, verdict

SOURCE = """
use sheaf
type :: state
  sequence
  real(4) :: t(200), other(200)
end type
type(state), target :: model
type(sheaf_job) :: job
integer :: step = 1, saved, loaded, status
call sheaf_join(job, status)
model = state(1, 2)
call sheaf_write_all(job, "f", step, 1600_8, [sheaf_piece(0, 1600)], BUFFER, saved)
model = state(0, 3)
call sheaf_read_all(job, "f", step, [sheaf_piece(0, 1600)], BUFFER, loaded)
print *, saved, loaded, count(model%other /= 3)
call sheaf_leave(job, status)
end
"""
(SCRATCH / "model.f90").write_text(SOURCE.replace("BUFFER", "model%t(::2)" if os.environ.get("CONTROL") else "model%t"))
saved, loaded, changed = map(int, run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split())
verdict(saved == loaded == INVALID,
        f"the save gives status {saved}, and the read gives {loaded} and changes {changed} cells of another variable")
