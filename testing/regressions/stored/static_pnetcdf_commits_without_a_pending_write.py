#!/usr/bin/python3
"""Promises 6, 49 and 56: a close that fails leaves the previous save. With a static PnetCDF, one rank still has a write pending
at ncmpi_close, which drops it and fails. The job's next save must be committed, and so must one that drops only a read."""
from hdf5_endings import HERE, ROUTES, SCRATCH, Run, compiled, verdict

program = compiled(HERE / "pnetcdf_pending.c", "-l:libpnetcdf.a", cc="mpicc.openmpi")
# What each job does in turn, with its number for the value, and what a restart must then read.
CASES = [("whole", 1), ("write", 1), ("independent", 1), ("write whole", 4), ("read", 5), ("elsewhere whole", 6)]
wrong = []
for route, prefix in ROUTES.items():
    saves = Run(program, prefix, name="restart.nc")
    for value, (steps, wanted) in enumerate(CASES, 1):
        job = saves.job(value, steps, ELSEWHERE=SCRATCH / "plain.nc")
        found = saves.job(0, "").out().strip()
        if job.process.returncode != 0 or found != f"{wanted} {wanted}":
            wrong.append(f"{route}, after '{steps}' with status {job.process.returncode}: {found}, not {wanted}")
verdict(not wrong, "; ".join(wrong) or "each restart read the last whole save")
