#!/usr/bin/python3
"""Row 254. A netCDF-4 model under SHEAF_FILES deletes its restart, and creates it anew with NC_NOCLOBBER. The flat file or the
signpost that stays at the path must not fail that. Without the delete it must fail."""
from glob import glob

from steps import HERE, Folder, Launch, compiled, require, verdict

includes = [f"-I{it}" for it in glob("/usr/lib/*/netcdf/mpi/include")]
program = compiled(HERE / "netcdf_last_steps.c", *includes, "-lnetcdf_mpi", cc="mpicc.openmpi")


def job(folder, value, steps):
    with Launch(folder, [program, "restart.nc", value, *steps.split()], 2, cwd=folder.dir) as it:
        require(it.ends(), f"{steps} did not end: {it.err()[-300:]}")
        return "failed" if it.process.returncode else it.out().strip()


found = {}
for kind in "flat", "segments":
    folder, save = Folder(SHEAF_FILES="*.nc", SHEAF_FORMAT=kind), "noclobber create enddef a b close"
    require(job(folder, 1, save) == "", "the first save has failed")
    found[kind] = job(folder, 2, save), job(folder, 3, f"delete {save} show close")
verdict(set(found.values()) == {("failed", "3 3")}, f"a creation without the delete, and one with it: {found}")
