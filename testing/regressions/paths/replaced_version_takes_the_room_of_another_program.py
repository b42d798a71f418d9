#!/usr/bin/python3
"""Promise 13. On a disk of 10 MiB, a job replaces a file of 4 MiB, and then has `cp` copy it. That fits without the layer."""
from rig import MiB, Mpi, program, require, runs, small_disk, verdict

for sheaf in [False, True]:
    where = small_disk("10m")
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    steps = ["open,0,world,w,rst", f"put,0,a,0,{4 * MiB}", "close,0", "sh,cp rst backup"]
    job = Mpi("mpich", 1, where, [program("mpich", "steps.c"), *steps], sheaf).wait(100)
    require(sheaf or job.is_clean, f"MPI alone: {job}")
verdict(job.is_clean, f"the job: {job}, and the copy is {runs(where / 'backup')}")
