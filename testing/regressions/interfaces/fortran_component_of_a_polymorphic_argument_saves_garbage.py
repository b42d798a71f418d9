#!/usr/bin/python3
"""Promises 1 and 124: a component is refused on all ranks. A procedure takes cells of any type that extends one with a single component,
and adds that component to a layout. The checkpoint must hold its values, or the save must be refused. With CONTROL=1 the argument is a
pointer."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import INVALID, OK, RELEASE, SCRATCH, Folder, run, verdict  # noqa: E402

SOURCE = """
program polymorphic
  use sheaf
  use iso_fortran_env
  implicit none
  type cell
    real(real64) :: t
  end type
  type, extends(cell) :: wet_cell
    real(real64) :: q
  end type
  type(wet_cell), save, target :: air(1000)
  real(real64), save, target :: stored(1000)
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout, check
  integer :: i, saved, status
  integer(int64) :: number = 1

  air = [(wet_cell(i, -1), i = 1, 1000)]
  stored = air%t
  call sheaf_join(job, status)
  call register(air)
  call check%add("t", stored)
  call sheaf_save(job, "air", number, layout, saved)
  if (saved == SHEAF_OK) call sheaf_load(job, "air", number, check, status)
  print *, saved, count(stored /= air%t)
  call sheaf_leave(job, status)
contains
  subroutine register(cells)
    class(cell), ATTRIBUTE, intent(in) :: cells(:)
    call layout%add("t", cells%t)
  end subroutine
end program
"""
(SCRATCH / "model.F90").write_text(SOURCE)
run("gfortran", "-O2", f"-DATTRIBUTE={'pointer' if os.environ.get('CONTROL') else 'target'}", "-J", SCRATCH, "bindings/fortran/sheaf.f90",
    SCRATCH / "model.F90", "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
found = tuple(map(int, run(SCRATCH / "model", **Folder().env).split()))
verdict(found in [(OK, 0), (INVALID, 0)], f"(status, wrong cells of 1000 in the checkpoint) is {found}")
