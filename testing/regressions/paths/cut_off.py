"""A close whose first rank cannot reach the file system, for the scripts of this folder."""
from rig import *

ON = 10**9


def after_a_cut_off_close(comm, ranks):
    """Rank 0 writes through a handle on `comm`, and all its calls fail from just before the close. Then the last rank closes a handle
    of its own, through which it has written too. Gives what the file holds."""
    where, last = folder(rst=b"o" * 16), ranks - 1
    own = folder(n=bytes(8), on=ON.to_bytes(8, "little"))
    steps = [f"open,0,{comm},w,rst", "0/put,0,a,0,8", f"{last}/put,0,b,8,8", "0/sync,0" if comm == "self" else "01/sync,0", "barrier",
             f"0/sh,dd if={own / 'on'} of={own / 'n'} conv=notrunc status=none", "01"[:last] + "/close,0", "barrier", f"{last}/close,0", "barrier"]
    sick = dict(SHIM_COUNT=own / "n", SHIM_PREFIX=where, SHIM_AT=ON, SHIM_SPAN=ON)
    job = Mpi("mpich", ranks, where, [program("mpich", "steps.c"), *steps], preload=[shim(KIT / "fs_shim.c")], each={0: sick}).wait(100)
    require(not job.hung and any(error.startswith("close on rank 0") for error in job.errors), f"rank 0's close has not failed: {job}")
    return runs(where / "rst")
