#!/usr/bin/python3
"""Promises 48 and 56: until a close, the previous save stays whole. A static PnetCDF updates a file in independent mode, behind a profiler that notes each
file's hints at its reads. Rank 1 is killed before its write, while rank 0 is in ncmpi_close. The control has no profiler."""
from steps import *

program = compiled(HERE / "pnetcdf_dies_in_an_update.c", "-l:libpnetcdf.a", cc="mpicc.openmpi")
profiler = compiled(HERE / "access_hints_profiler.c", "-shared", "-fPIC", cc="mpicc.openmpi")


def restart(path, *preload):
    folder, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for step in ["save", "die", "show"]:
        with Launch(folder, [program, path, step], 2, preload=preload, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (job.process.returncode == 0) == (step != "die"), f"{step} went wrong: {job.err()[-300:]}")
    return job.out().strip()


require(restart("f.nc") == "1 1", "the control went wrong")
found = [restart(path, profiler) for path in ["f.nc", "sheaf:f"]]
verdict(found == ["1 1"] * 2, f"the restarts read {found}")
