#!/usr/bin/python3
"""Promise 47, on Lustre. Rank 0 writes pieces with gaps, which MPI reads and writes with them. Once that write has reached the file, and
while it is being synced, rank 1 writes into a gap. Rank 0 must not take those bytes for a loss, and write its old ones over them."""
from rig import HERE, Mpi, folder, require, runs, shim, verdict

SLOW = [shim(HERE / "slow_lustre_sync.c")]
DUE = "a4b4a4o4"


def saved(flavour, **env):
    where, flags = folder(rst=b"o" * 16), folder()
    views = "open,0,world,w,ufs:rst write,0,o,0,8 0/stride,0,4 1/stride,0,0"
    steps = f"{views} 0/sh,:>{flags}/armed 0/put,0,a,0,8 1/pause,{flags}/written 1/put,0,b,4,4 1/sh,:>{flags}/synced close,0"
    first = {name.upper(): flags / name for name in ["armed", "written", "synced"]}
    job = Mpi(flavour, 2, where, steps, preload=SLOW, each={0: first}, **env).wait(200)
    require(job.is_clean, f"{flavour}: {job}")
    return runs(where / "rst")


control = saved("mpich", NO_LUSTRE=1)
require(control == DUE, f"another file system has {control}")
found = {flavour: saved(flavour) for flavour in ["mpich", "romio"]}
verdict(set(found.values()) == {DUE}, f"every call succeeded, and the file that should be {DUE} is {found}")
