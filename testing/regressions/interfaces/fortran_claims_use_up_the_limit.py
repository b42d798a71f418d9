#!/usr/bin/python3
"""docs/memory.md. With a padded heap that is never trimmed, a save of 40 MB must fit within a limit of 1 GB."""

from common import HERE, attempt
from kit import RELEASE, SCRATCH, Folder, run, verdict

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
done = attempt(
    "prlimit", "--as=1000000000", SCRATCH / "model", 0, 1, MALLOC_TOP_PAD_=str(64 << 20), MALLOC_TRIM_THRESHOLD_="-1", **Folder().env
)
verdict(
    done.returncode == 0 and done.stdout.split()[0] == "0",
    f"under the limit, the model ended with {done.returncode} and printed {done.stdout.split()}",
)
