#!/usr/bin/python3
"""A Fortran array of one cell has no gaps. A model adds the complex component of an array of one cell, and must be able to save and load it."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SOURCE = """
program one_cell
  use sheaf
  use iso_fortran_env
  implicit none
  type cell
    complex(real64) :: psi
    real(real64) :: potential
  end type
  type(cell), target :: cells(1) = cell((1, 2), 3)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer :: saved, loaded, status
  integer(int64) :: newest = 0
  call sheaf_join(job, status)
  call layout%add("psi", cells%psi)
  call sheaf_save(job, "wave", 1_int64, layout, saved)
  cells%psi = 0
  call sheaf_load(job, "wave", newest, layout, loaded)
  print *, saved, loaded, count(cells%psi /= (1, 2) .or. cells%potential /= 3)
  call sheaf_leave(job, status)
end program
"""
(SCRATCH / "model.f90").write_text(SOURCE)
run("gfortran", "-J", SCRATCH, "bindings/fortran/sheaf.f90", SCRATCH / "model.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
found = list(map(int, run(SCRATCH / "model", **Folder().env).split()))
verdict(found == [OK, OK, 0], f"(save's status, load's status, wrong cells) is {found}")
