#!/usr/bin/python3
"""Promises 50 and 51. On NFS, one rank replaces a file of 4 MiB by one of 7, on a disk of 10. The file is left to MPI, so the
save must succeed. CONTROL=1 starts from 6 MiB, for which no copy fits."""
import os

from rig import HERE, MiB, Mpi, require, runs, shim, small_disk, verdict

where = small_disk("10m")
(where / "rst").write_bytes(b"o" * (6 if os.environ.get("CONTROL") else 4) * MiB)
steps = f"0/open,0,self,w,rst 0/resize,0,0 0/put,0,a,0,{7 * MiB} 0/close,0"
job = Mpi("mpich", 2, where, steps, preload=[shim(HERE / "nfs.c")]).wait(100)
require(job.outcomes("close"), f"the job: {job}")
verdict(job.is_clean and runs(where / "rst") == f"a{7 * MiB}", f"the save: {job}, and the file is {runs(where / 'rst')}")
