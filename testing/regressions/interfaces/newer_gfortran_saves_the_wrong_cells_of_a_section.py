#!/usr/bin/python3
"""Promises 1 and 70: Fortran saves and reads the same cells as C. A model gives t(1:n, 1:n), the inside of an allocatable array with a
halo, to sheaf_write_all and sheaf_read_all. NEW_GFORTRAN names where a gfortran of version 13 or later is installed. CONTROL=1 has no
halo."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE  # noqa: E402
from kit import RELEASE, SCRATCH, Folder, attempt, fixture, require, run, verdict  # noqa: E402

compiler = fixture("NEW_GFORTRAN") / "bin/gfortran"
run(compiler, "-O2", f"-DHALO={0 if os.environ.get('CONTROL') else 1}", "-J", SCRATCH, "bindings/fortran/sheaf.f90",
    HERE / "interior.F90", "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", "-Wl,--allow-shlib-undefined")


def outcome(*words):
    done = attempt(SCRATCH / "model", *words, **Folder().env)
    require("a call has failed" not in done.stderr, done.stderr[-300:])
    return done.stdout.strip(), done.returncode


found = {"save": outcome(), "read": outcome("read")}
verdict(set(found.values()) == {("0 wrong cells of 100", 0)}, f"after SHEAF_OK, with the exit status: {found}")
