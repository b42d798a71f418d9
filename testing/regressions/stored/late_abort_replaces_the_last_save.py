#!/usr/bin/python3
"""Promise 143: ncmpi_abort of a new file leaves the previous version, also after ncmpi_enddef and however PnetCDF is linked.
The abort succeeds, and what was written stays in sight. The next save must be committed."""

import os
import re

from hdf5_endings import HERE, ROUTES, SCRATCH, Run, compiled, require, verdict

# The value 2 is aborted, in independent mode if that is set. No error may reach the fatal handler.
SOURCE = f"""
#include <pnetcdf.h>
#include <stdlib.h>
static int give_up(int file) {{
    if (getenv("INDEPENDENT")) ncmpi_begin_indep_data(file), ncmpi_put_var_int(file, 0, (int[]){{2, 2}});
    return ncmpi_abort(file);
}}
#define ncmpi_close(file) (getenv("ABORT") ? give_up(file) : ncmpi_close(file))
#define MPI_Init(count, words) (MPI_Init(count, words), MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL))
#include "{HERE}/pnetcdf_pending.c"
"""
LINKINGS = {"shared": ["-lpnetcdf"], "static": ["-l:libpnetcdf.a"]}


def outcome(program, prefix, is_linked=False, **env):
    """The abort's exit status, and what is read after it, from the file that it names, and after the next save."""
    saves = Run(program, prefix, name="restart.nc")
    require(saves.job(1, "whole").process.returncode == 0, "the first save failed")
    if is_linked:
        os.link(saves.dir / "restart.nc", saves.dir / "second.nc")
    status = saves.job(2, "whole", ABORT=1, **env).process.returncode
    restart = saves.job(0, "")
    named = re.search(r"\S+\.incomplete|\S*sheaf-incomplete/\S+", restart.err())
    in_sight = named and saves.job(0, "", named[0]).out().strip()
    saves.job(3, "whole")
    return status, restart.out().strip(), in_sight, saves.job(0, "").out().strip()


wrong = {}
for linking, flags in LINKINGS.items():
    source = SCRATCH / f"{linking}.c"
    source.write_text(SOURCE)
    program = compiled(source, *flags, cc="mpicc.openmpi")
    for route, prefix in ROUTES.items():
        found = outcome(program, prefix, INDEPENDENT=1)
        if found != (0, "1 1", "2 2", "3 3"):
            wrong[linking, route] = found
    if linking == "shared" and (found := outcome(program, "", is_linked=True)) != (0, "1 1", None, "3 3"):
        wrong["hard link"] = found
verdict(not wrong, f"what went wrong: {wrong}" if wrong else "each abort has left the last save")
