#!/usr/bin/python3
"""Promise 48: until a close, the previous file stays whole. A program with a static PnetCDF backs out of a save under SHEAF_PATHS, behind
profilers that are loaded before the layer and take over access, truncate and MPI's calls. The control has no profiler."""
from steps import *

program = compiled(HERE / "pnetcdf_abort.c", "-l:libpnetcdf.a", cc="mpicc.openmpi")
of_posix = shim(HERE / "posix_profiler.c")
of_mpi, of_hints = (compiled(HERE / source, "-shared", "-fPIC", cc="mpicc.openmpi") for source in ["profiler.c", "hints_profiler.c"])


def shown(*preload):
    where = Path(tempfile.mkdtemp(dir=SCRATCH))
    steps = "close1 abort2 show close3 refused4 show delete show".split()
    with Launch(Folder(), [program, "f.nc", *steps], 2, preload=preload, cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends(), "the job did not end")
        return job.out().strip() if job.process.returncode == 0 else f"a failed job, which left {[it.name for it in where.iterdir()]}"


RIGHT = "1 3 NC_ENOENT"
require(shown() == RIGHT, "the control went wrong")
found = [shown(of_posix), shown(of_mpi), shown(of_posix, of_mpi), shown(of_hints)]
verdict(found == [RIGHT] * 4, f"the opens found {found}")
