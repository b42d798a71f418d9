#!/usr/bin/python3
"""A model's heap has 400,000 free blocks. A walk over them takes tens of milliseconds, so a save may not make dozens."""
from common import HERE, attempt
from kit import RELEASE, SCRATCH, Folder, require, run, verdict

run("cc", "-shared", "-fPIC", "-o", SCRATCH / "walks.so", HERE / "counts_heap_walks.c", "-ldl")
run("gfortran", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "used_heap.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
done = attempt(SCRATCH / "model", 400_000, 40, LD_PRELOAD=str(SCRATCH / "walks.so"), **Folder().env)
require(done.returncode == 0 and done.stdout.split()[0] == "0", f"the model failed: {done.stdout} {done.stderr[-300:]}")
walks = done.stderr.count("heap walk")
verdict(walks <= 1, f"the save walked the heap {walks} times")
