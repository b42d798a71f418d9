#!/usr/bin/python3
"""Promises 50 and 148. Under `srun --mpi=pmix`, Open MPI 4 prints seven lines whenever a rank uses its name service.
A protected save must print only Sheaf's one line."""
from rig import Mpi, is_clean
from kit import Folder, require
from restarting import check, conclude

open_mpi = Mpi("Open MPI", "pmix")
SAVES = {
    "open,0,world,wc,rst write,0,a,0,2 close,0": "sheaf: 1 file committed, 0 left to MPI",
    "01/open,0,pair,wc,rst 01/write,0,a,0,2 01/close,0": "sheaf: as rank 0 saw it, 1 file committed, 0 left to MPI",
}
for save, line in SAVES.items():
    job = open_mpi.srun(Folder().dir, save, SHEAF_PATHS="rst")
    require(is_clean(job), f"the job failed: {job}")
    check("the first lines of standard error", job.stderr.splitlines()[:3], [line])
conclude()
