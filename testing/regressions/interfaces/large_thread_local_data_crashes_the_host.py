#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". A model has 4 MB of thread-local data, as an OpenMP `threadprivate`
work array is. glibc takes that out of each new thread's stack. The controls have 8 KB, or leave the file to MPI."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "kit"))
from kit import *

SMALL, LARGE = 8_000, 4_000_000


def outcome(done, ranks):
    return "saved" if done.returncode == 0 and done.stdout.count("status 0") == ranks else f"exit status {done.returncode}"


def fortran(size):
    run("gfortran", "-fopenmp", f"-DCELLS={size // 8}", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "threadprivate.F90",
        "-o", SCRATCH / "model", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
    return outcome(attempt(SCRATCH / "model", **Folder().env), 1)


def mpiio(size, path):
    run("mpicc.openmpi", f"-DBYTES={size}", HERE / "thread_local.c", "-o", SCRATCH / "writer")
    return outcome(attempt(*MPIEXEC["openmpi"], "-n", 2, "env", f"LD_PRELOAD={layer('openmpi')}", SCRATCH / "writer", path, **cluster.env), 2)


with Cluster(servers=3, aggregators=1) as cluster:
    controls = [fortran(SMALL), mpiio(SMALL, "sheaf:f"), mpiio(LARGE, SCRATCH / "plain")]
    require(controls == ["saved"] * 3, f"the controls gave {controls}")
    found = {"sheaf_save": fortran(LARGE), "a stored file": mpiio(LARGE, "sheaf:f")}
verdict(set(found.values()) == {"saved"}, f"with {LARGE} bytes of thread-local data: {found}")
