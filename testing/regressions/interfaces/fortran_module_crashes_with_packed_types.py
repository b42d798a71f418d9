#!/usr/bin/python3
"""Promises 26 and 70. The Fortran module is installed as a source too, and a model's build compiles it with the model's own flags.
Under -fpack-derived a save with an attribute must succeed, or the module must refuse to compile. The control lacks that flag."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Folder, attempt, require, verdict  # noqa: E402

SOURCE = """
program model
  use sheaf
  use iso_fortran_env
  implicit none
  type(sheaf_job) :: job
  type(sheaf_layout) :: layout
  real(real64), target :: t(4) = 1
  integer :: status

  call sheaf_join(job, status)
  call layout%add("t", t)
  call layout%set_attribute("units", "K", array="t")
  call sheaf_save(job, "heat", 1_int64, layout, status)
  print "(a, i0)", "gave ", status
  call sheaf_leave(job, status)
end program
"""
(SCRATCH / "model.f90").write_text(SOURCE)


def save(flag):
    if attempt(
        "gfortran",
        flag,
        "-J",
        SCRATCH,
        "bindings/fortran/sheaf.f90",
        SCRATCH / "model.f90",
        "-o",
        SCRATCH / "model",
        f"-L{RELEASE}",
        "-lsheaf",
        f"-Wl,-rpath,{RELEASE}",
    ).returncode:
        return "did not compile"
    done = attempt(SCRATCH / "model", **Folder().env)
    return "crashed" if done.returncode else done.stdout.strip()


require(save("-O0") == "gave 0", "the control went wrong")
found = save("-fpack-derived")
verdict(found in ["gave 0", "did not compile"], f"the save {found}")
