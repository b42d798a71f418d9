#!/usr/bin/python3
"""Promise 106. A PnetCDF model has saved its restart, and its next job has a mistake in SHEAF_FILES. That job's open must not say
that there is no such file, on which the model would start cold, however PnetCDF is linked."""
import shutil

from steps import HERE, SCRATCH, Folder, Launch, compiled, require, verdict


def shown(program, folder, names, step):
    with Launch(folder, [program, "f.nc", step], 2, cwd=folder.dir, SHEAF_FILES=names) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().split()[-1:]


found = {}
for linking, library in {"shared": "-lpnetcdf", "static": "-l:libpnetcdf.a"}.items():
    program = compiled(shutil.copy(HERE / "pnetcdf_abort.c", SCRATCH / f"{linking}.c"), library, cc="mpicc.openmpi")
    folder = Folder()
    # With the prefix, nothing is put at the file's path.
    with Launch(folder, [program, "sheaf:f.nc", "close1"], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the save failed: {job.err()[-300:]}")
    found[linking] = shown(program, folder, "f.nc g.nc", "show")
    require(shown(program, folder, "f.nc:g.nc", "show") == ["1"], "the control went wrong")
verdict(all(it == ["NC_EFILE"] for it in found.values()), f"the opens gave {found}")
