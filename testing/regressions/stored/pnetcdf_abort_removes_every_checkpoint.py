#!/usr/bin/python3
"""Promise 56: until a close, the previous checkpoint stays whole. A PnetCDF program begins a save, and backs out of it with ncmpi_abort,
or has its definitions refused. The earlier saves must still be there, and nothing else."""
from steps import *

STEPS = "abort1 show close2 close3 abort4 show refused5 show close6 show abort7 delete show close8 close9 abort10 show"
RIGHT = "NC_ENOENT 3 3 6 NC_ENOENT 9"


def linked(name, library):
    program = SCRATCH / name
    run("mpicc.openmpi", HERE / "pnetcdf_abort.c", "-o", program, library)
    return program


def mistake(program, name, ranks):
    folder, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    with Launch(folder, [program, name, *STEPS.split()], ranks, cwd=where, SHEAF_PATHS=where) as job:
        require(job.ends(), "the job did not end")
        if job.process.returncode != 0 or job.out().strip() != RIGHT:
            return f"it read {job.out().strip()!r}, and ended with {job.process.returncode}: {job.err()[:200]}"
    kept = [path.name for path in found_in(folder.dir, "f.nc.sheaf/[0-9]*")]
    # What PnetCDF's last close has replaced outlasts the job.
    left = [re.sub(r"\.\w{16}\.", ".", path.name) for path in sorted(where.rglob("*")) if path.is_file()]
    is_right = (len(kept), left) == ((2, []) if name == "sheaf:f.nc" else (0, ["f.nc", "f.nc.replaced"]))
    return None if is_right else f"the checkpoints are {kept}, and the local files {left}"


programs = [linked("shared", "-lpnetcdf"), linked("static", "-l:libpnetcdf.a")]
found = {(program.name, name, ranks): mistake(program, name, ranks) for program in programs for name in ["sheaf:f.nc", "f.nc"] for ranks in [1, 2]}
found = {case: wrong for case, wrong in found.items() if wrong}
verdict(not found, found or "every abort has left the earlier saves")
