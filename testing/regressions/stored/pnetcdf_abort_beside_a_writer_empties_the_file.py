#!/usr/bin/python3
"""Promise 48, and mpiio.md: ncmpi_abort of a new file leaves the previous file under SHEAF_PATHS. A PnetCDF program holds a file open
for writing, saves it anew, and then begins another save and backs out of it. The control holds nothing open."""
from steps import *

program = compiled(HERE / "pnetcdf_abort.c", "-Wl,--no-as-needed", "-lpnetcdf", cc="mpicc.openmpi")


def shown(steps):
    where = Path(tempfile.mkdtemp(dir=SCRATCH))
    with Launch(Folder(), [program, "f.nc", *steps.split()], 2, cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().strip()


require(shown("close1 close2 abort3 show") == "2", "the control went wrong")
found = shown("close1 hold close2 abort3 release show")
verdict(found == "2", f"after the abort an open found {found}")
