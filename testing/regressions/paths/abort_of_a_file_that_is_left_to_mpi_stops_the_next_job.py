#!/usr/bin/python3
"""Promise 50. On NFS, one rank creates a new file with PnetCDF and takes it back with ncmpi_abort. The job ends well, so the next
must be able to create that file. With CONTROL=1 the first closes it."""
import os

from rig import HERE, Mpi, folder, program, require, shim, verdict

where, model = folder(), program("ompio", "pnetcdf_abort_alone.c", "-lpnetcdf")


def create(ending):
    return Mpi("ompio", 2, where, [model, ending], preload=[shim(HERE / "nfs.c")]).wait(100)


first = create("close" if os.environ.get("CONTROL") else "abort")
require(first.is_clean, f"the first job: {first}")
second = create("close")
require(second.outcomes("end"), f"the second job: {second}")
verdict(second.is_clean, f"the next create gave {second.outcomes('end')}: {' '.join(second.notices)[:140]}")
