#!/usr/bin/python3
"""Promise 49. Each of two ranks has its own handle on one file. Rank 0 can open nothing from just before its close, which fails.
Rank 1's close must not commit rank 0's bytes. In one case rank 0 has its descriptors back, and opens the file, before that."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *


def case(*recovery):
    where = folder(rst=b"o" * 16)
    # The shell outlives the limit, which leaves the rank unable to start another.
    cut_off = "0/sh,p=$PPID; n=$(ulimit -n); (while [ ! -e back ] && [ -e /proc/$p ]; do sleep 0.1; done; " \
              "prlimit --pid $p --nofile=$n:; touch restored) >/dev/null 2>&1 & prlimit --pid $p --nofile=3:"
    steps = ["open,0,self,w,rst", "0/put,0,a,0,8", "1/put,0,b,8,8", "barrier", cut_off, "0/close,0", "barrier", *recovery,
             "1/close,0", "barrier", "1/sh,touch back; while [ ! -e restored ]; do sleep 0.1; done", "barrier"]
    job = Mpi("mpich", 2, where, [program("mpich", "steps.c"), *steps]).wait(100)
    require(any(error.startswith("close on rank 0") for error in job.errors), f"rank 0's close has not failed: {job}")
    return (where / "rst").read_bytes()


recovery = ["1/sh,touch back; while [ ! -e restored ]; do sleep 0.1; done", "barrier", "0/open,1,self,r,rst", "0/close,1", "barrier"]
found, recovered = case(), case(*recovery)
verdict(b"a" not in found + recovered, f"the file has {found}, and {recovered} if rank 0 has recovered")
