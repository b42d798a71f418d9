#!/usr/bin/python3
"""Promises 65 and 70: a rank may list an array with a count of 0, in Fortran too. A model counts its particles from 0, as x(0:n - 1), and
one rank has none. The save must succeed. CONTROL=1 counts from 1."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Folder, run, verdict  # noqa: E402

SOURCE = """
module dust
  use sheaf
  use iso_fortran_env
  implicit none
  real(real64), allocatable, target :: x(:)
contains
  subroutine add_fields(layout)
    type(sheaf_layout), intent(inout) :: layout
    call layout%add("x", x, shape=[5], start=[1])
  end subroutine
end module

program particles
  use dust
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  integer :: n, status

  call sheaf_join(job, status)
  n = merge(5, 0, sheaf_rank(job) == 0)
  allocate(x(FIRST:FIRST + n - 1), source=1.0_real64)
  call sheaf_save(job, "dust", 1_int64, layout, status, add_fields)
  if (n > 0) print "(i0, 1x, a)", status, sheaf_last_error()
  call sheaf_leave(job, status)
end program
"""
(SCRATCH / "model.F90").write_text(SOURCE)
run("gfortran", "-O2", f"-DFIRST={1 if os.environ.get('CONTROL') else 0}", "-J", SCRATCH, "bindings/fortran/sheaf.f90",
    SCRATCH / "model.F90", "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
found = run(RELEASE / "sheaf", "run", "-n", 2, "--", SCRATCH / "model", **Folder().env).strip()
verdict(found == "0", f"the save's status is {found}")
