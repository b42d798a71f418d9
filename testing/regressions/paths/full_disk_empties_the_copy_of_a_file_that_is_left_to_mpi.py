#!/usr/bin/python3
"""Promise 48. On NFS, one rank replaces a file of 4 MiB by one of 7, on a disk of 10, so its copy takes room that the save needs.
The save must fail with MPI_ERR_NO_SPACE, and whether the job then closes the file or dies, the copy must bring the last save back."""
from in_place import move_copy_back
from rig import HERE, MiB, Mpi, require, runs, shim, small_disk, verdict

wrong = []
for ending in "0/close,0", "barrier crash":
    where = small_disk("10m")
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    steps = f"0/open,0,self,w,rst 0/resize,0,0 0/put,0,a,0,{7 * MiB} {ending}"
    job = Mpi("mpich", 2, where, steps, preload=[shim(HERE / "nfs.c")]).wait(100)
    require(job.outcomes("put"), f"the job: {job}")
    outcomes = job.outcomes("put") + job.outcomes("close")
    move_copy_back(where)
    if set(outcomes) != {"ERR_NO_SPACE"} or runs(where / "rst") != f"o{4 * MiB}":
        wrong.append(f"with '{ending}' the save gave {outcomes}, and the restart's command left {runs(where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "the saves failed for lack of room, and the copies stayed whole")
