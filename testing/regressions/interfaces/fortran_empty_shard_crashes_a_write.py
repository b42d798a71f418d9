#!/usr/bin/python3
"""Rows 26, 28 and 70: a rank may have nothing to write. Five rows are dealt to four ranks in shards of two, so the last has t(7:5, :).
Its sheaf_write_all must succeed. With CONTROL=1 there are six rows, and its section is t(7:6, :)."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, RELEASE, SCRATCH, Folder, attempt, run, verdict  # noqa: E402

SOURCE = """
program last_shard
  use sheaf
  use iso_fortran_env
  implicit none
  real(real64) :: t(ROWS, 8) = 1
  type(sheaf_job) :: job
  type(sheaf_piece) :: none(0)
  integer :: first, last, status

  first = 3 * 2 + 1
  last = min(first + 1, ROWS)
  call sheaf_join(job, status)
  call sheaf_write_all(job, "t", 1_int64, 384_int64, none, t(first:last, :), status)
  print *, status
  call sheaf_leave(job, status)
end program
"""
(SCRATCH / "model.F90").write_text(SOURCE)
run("gfortran", "-O2", f"-DROWS={6 if os.environ.get('CONTROL') else 5}", "-J", SCRATCH, "bindings/fortran/sheaf.f90",
    SCRATCH / "model.F90", "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
ended = attempt(SCRATCH / "model", **Folder().env)
verdict((ended.returncode, ended.stdout.split()) == (0, [str(OK)]), f"the model ended with {ended.returncode}: {ended.stdout.split()}")
