#!/usr/bin/python3
"""Promises 48 and 56: until a close, the previous file stays whole, also if it was opened to be clobbered. A netCDF-4 program begins a
save, and backs out of it with nc_abort, in define mode. The restart must read the previous save. In the control the job is killed instead."""
from steps import *

program = compiled(HERE / "netcdf_abort.c", *[f"-I{it}" for it in glob.glob("/usr/lib/*/netcdf/mpi/include")], "-lnetcdf_mpi", cc="mpicc.openmpi")


def restart_after(prefix, ending):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for how, value in ("close", 1), (ending, 2), ("show", 0):
        with Launch(store, [program, f"{prefix}restart.nc", how, value], 2, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (job.process.returncode == 0) == (how != "kill"), f"{how} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    return found if prefix or (where / "restart.nc").exists() else "no file"


routes = {"stored": "sheaf:", "ordinary": ""}
require(all(restart_after(prefix, "kill") == "1" for prefix in routes.values()), "the control went wrong")
found = {route: restart_after(prefix, "abort") for route, prefix in routes.items()}
verdict(set(found.values()) == {"1"}, f"the restart, which must read 1, has {found}")
