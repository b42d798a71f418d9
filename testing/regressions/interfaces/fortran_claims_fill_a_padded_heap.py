#!/usr/bin/python3
"""Promise 18. With MALLOC_TOP_PAD_, a small save from Fortran must stay within the limit on memory."""

from common import HERE, attempt
from kit import RELEASE, SCRATCH, Folder, require, run, verdict

run(
    "gfortran",
    "-J",
    SCRATCH,
    "bindings/fortran/sheaf.f90",
    HERE / "used_heap.f90",
    "-o",
    SCRATCH / "model",
    f"-L{RELEASE}",
    "-lsheaf",
    f"-Wl,-rpath,{RELEASE}",
)
done = attempt(SCRATCH / "model", 0, 1, MALLOC_TOP_PAD_=str(128 << 20), **Folder().env)
require(done.returncode == 0, f"the model failed: {done.stderr[-300:]}")
status, grown = done.stdout.split()
verdict(status == "0" and int(grown) <= 128 + 4 + 256 + 40, f"a save of 40 MB gave {status}, and took {grown} MB")
