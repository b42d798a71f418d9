#!/usr/bin/python3
"""Promises 1, 64 and 70: success means that the rank's cells are stored, and a load touches only those. A Fortran model adds the complex
component of its cells, which also have one real, straight to a layout. docs/fortran.md says that this is an error on all ranks.
The save and the load must be right, or be refused."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SOURCE = """
program complex_component
  use sheaf
  use iso_fortran_env
  implicit none
  integer, parameter :: n = 1000
  type cell
    complex(KIND) :: psi
    real(KIND) :: potential(REALS)
  end type
  type(cell), save, target :: cells(n)
  complex(KIND), save, target :: plain(n)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, check
  integer :: i, saved, loaded, status, wrong
  integer(int64) :: newest

  cells = [(cell(cmplx(i, -i, KIND), 0.5), i = 1, n)]
  call sheaf_join(job, status)
  call layout%add("psi", cells%psi)
  call check%add("psi", plain)

  wrong = 0
  call sheaf_save(job, "wave", 1_int64, layout, saved)
  if (saved == SHEAF_OK) then
    newest = 0
    call sheaf_load(job, "wave", newest, check, status)
    wrong = count(plain /= cells%psi)
  end if

  plain = (7, 7)
  call sheaf_save(job, "wave", 2_int64, check, status)
  if (status /= SHEAF_OK) error stop
  newest = 0
  call sheaf_load(job, "wave", newest, layout, loaded)
  print *, saved, wrong, loaded, count(cells%potential(1) /= 0.5)
  call sheaf_leave(job, status)
end program
"""


def outcome(kind, reals):
    (SCRATCH / "model.F90").write_text(SOURCE)
    run("gfortran", "-O2", f"-DKIND={kind}", f"-DREALS={reals}", "-J", SCRATCH, "bindings/fortran/sheaf.f90", SCRATCH / "model.F90",
        "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    return tuple(map(int, run(SCRATCH / "model", **Folder().env).split()))


RIGHT = [(OK, 0, OK, 0), (INVALID, 0, INVALID, 0)]
require(outcome("real64", 2) in RIGHT, "a cell of twice the component's size is neither saved nor refused")
found = [outcome("real64", 1), outcome("real32", 1)]
verdict(all(each in RIGHT for each in found),
        f"(save's status, wrong cells of 1000, load's status, other components overwritten) for 64 and 32 bits is {found}")
