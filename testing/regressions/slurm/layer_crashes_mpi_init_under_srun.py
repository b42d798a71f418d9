#!/usr/bin/python3
"""Promise 50. Under `srun --mpi=pmi2`, MPICH 4.1 and later crash if they are asked for a name that nobody has published.
A program that works by itself must work with the layer, whatever is set, and also if only some ranks open its file."""
from rig import Mpi, is_clean
from kit import Folder, require
from restarting import check, conclude

mpich = Mpi("MPICH 5", "pmi2")
SAVE = "01/open,0,pair,wc,rst 01/write,0,a,0,2 01/close,0"
control = mpich.srun(Folder().dir, SAVE, sheaf=False)
require(is_clean(control), f"MPI alone: {control}")
for settings in {}, {"SHEAF_PATHS": "rst"}, {"SHEAF_PATHS": "rst", "SHEAF_EVERY_RANK": 1}:
    where = Folder().dir
    job = mpich.srun(where, SAVE, **settings)
    check(f"with {settings}", is_clean(job) and (where / "rst").read_text() or job.stderr[-200:], "aaaa")
conclude()
