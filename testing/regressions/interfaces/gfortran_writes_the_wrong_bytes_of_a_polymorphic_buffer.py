#!/usr/bin/python3
"""Row 533, and that a save has the bytes that it was given. A model has one routine for buffers of all types, whose argument is
`class(*) :: buffer(:)`, and which calls sheaf_write_all. With gfortran the module takes each cell for 8 bytes, so of an array of default
reals it saves 1 2 2 3 3 4 ..., with SHEAF_OK. flang saves the right bytes. CONTROL=1 declares the argument `real`."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from compilers import build
from kit import INVALID, NAMES, OK, SCRATCH, Folder, run, verdict

SOURCE = """
module io
  use sheaf
  type(sheaf_job) :: job
contains
  subroutine put(buffer, status)
    TYPE, target :: buffer(:)
    integer :: status
    call sheaf_write_all(job, "f", 1, 64_8, [sheaf_piece(0, 64)], buffer, status)
  end subroutine
end module

use io
real, target :: t(16), back(16) = 0
integer :: saved, status, number = 0, at
call sheaf_join(job, status)
t = [(at, at = 1, 16)]
call put(t, saved)
if (saved == SHEAF_OK) call sheaf_read_all(job, "f", number, [sheaf_piece(0, 64)], back, status)
print *, saved, int(back)
call sheaf_leave(job, status)
end
"""
(SCRATCH / "model.f90").write_text(SOURCE.replace("TYPE", "real" if os.environ.get("CONTROL") else "class(*)"))
saved, *cells = map(int, run(build("gfortran", SCRATCH / "model.f90"), **Folder().env).split())
verdict(saved == INVALID or (saved, cells) == (OK, list(range(1, 17))), f"the save of 1 to 16 gives {NAMES[saved]}, and holds {cells}")
