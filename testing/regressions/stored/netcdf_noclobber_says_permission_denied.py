#!/usr/bin/python3
"""docs/mpiio.md: a netCDF-4 program can use Sheaf unchanged. With NC_NOCLOBBER, a stored file that exists gives EACCES and not NC_EEXIST,
on which a model would open it to append. CONTROL=1 tries only an ordinary path."""
import glob
import os

from every_store import Paths, name_in
from steps import Folder, HERE, Launch, Plain, compiled, require, verdict

program = compiled(HERE / "netcdf_noclobber.c", *[f"-I{it}" for it in glob.glob("/usr/lib/*/netcdf/mpi/include")], "-lnetcdf_mpi",
                   cc="mpicc.openmpi")


def statuses(store, name):
    with Launch(store, [program, name], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().split()


wanted = statuses(Plain, "f.nc")
require(wanted == ["0", "-35"], f"without Sheaf the creates give {wanted}")
store = Paths() if os.environ.get("CONTROL") else Folder()
found = statuses(store, name_in(store, "f.nc"))
verdict(found == wanted, f"two creates gave {found}, and without Sheaf {wanted}")
