#!/usr/bin/python3
"""Promise 143: ncmpi_abort of a new file leaves the previous version, also after ncmpi_enddef. Under SHEAF_PATHS a program saves 2 while it
holds the file open for writing, so that it is written in place from then on. It opens it for writing once more, and backs out of a save
of 3 in data mode. The control has closed that second handle by then. Beside a writer the bytes cannot be put back,
so the job's next open must fail, until it saves the file again."""

from steps import HERE, SCRATCH, Folder, Launch, compiled, new_name, require, verdict

source = SCRATCH / "late_abort.c"
source.write_text(f"""
#include <pnetcdf.h>
#define ncmpi_abort(file) (ncmpi_enddef(file) || ncmpi_abort(file))
#include "{HERE}/pnetcdf_abort.c"
""")
program = compiled(source, "-Wl,--no-as-needed", "-lpnetcdf", cc="mpicc.openmpi")


def shown_after(steps):
    (where := SCRATCH / new_name()).mkdir()
    command = [program, "f.nc", *f"close1 hold close2 hold {steps} show release".split()]
    with Launch(Folder(), command, 2, cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        # PnetCDF prints MPI's errors too.
        return job.out().split()[-1]


require((control := shown_after("release abort3")) == "2", f"the control went wrong: {control}")
found = shown_after("abort3 release"), shown_after("abort3 release close4")
verdict(found == ("NC_EFILE", "4"), f"after the abort of save 3, and after save 4, the job's next open finds {found}")
