#!/usr/bin/python3
"""Promises 51 and 55. Under srun, only some ranks open a file, as in PIO, and they do so in two separate opens.
Those must share one draft, a crash must leave the previous file, and the next job must not commit the dead one's bytes."""
from rig import Mpi, debians_mpis, is_clean, store
from restarting import check, conclude

CLOSE = "1/close,0 barrier 3/close,0"


def save(path, first, second, ending):
    return f"1/open,0,self,wc,{path} barrier 3/open,0,self,wc,{path} 1/put,0,{first} 3/put,0,{second} 13/sync,0 barrier {ending}"


def contents(mpi, folder, path):
    job = mpi.srun(folder.dir, f"1/open,0,self,r,{path} 1/get,0,0,6 1/close,0", **folder.env)
    return [line.split()[2] for line in job.stdout.splitlines() if line.startswith("1 get")]


for mpi in *debians_mpis(), Mpi("MPICH 5", "pmi2"):
    for path in "rst", "sheaf:rst":
        folder = store(SHEAF_PATHS="rst")
        first = mpi.srun(folder.dir, save(path, "a,0,3", "b,3,3", CLOSE), **folder.env)
        check(f"{mpi.name}, {path}: the first save", is_clean(first) or first.stderr[-200:], True)
        mpi.srun(folder.dir, save(path, "x,0,2", "x,3,2", "1/crash sleep,60000"), **folder.env)
        check(f"{mpi.name}, {path}: after a crash", contents(mpi, folder, path), ["=a3b3"])
        mpi.srun(folder.dir, save(path, "c,0,1", "d,3,1", CLOSE), **folder.env)
        check(f"{mpi.name}, {path}: after the next save", contents(mpi, folder, path), ["=c1a2d1b2"])
conclude()
