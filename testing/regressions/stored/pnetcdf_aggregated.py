"""Runs pnetcdf_aggregated.c. PNETCDF names a folder with the include/ and lib/ of PnetCDF 1.15 for Open MPI, such as conda-forge's.
With CONTROL=1 PnetCDF has no aggregators of its own."""
import os

from every_store import name_in, on_every_store
from steps import HERE, Launch, Plain, SCRATCH, compiled, fixture, require, verdict

PREFIX = fixture("PNETCDF")
PROGRAM = compiled(HERE / "pnetcdf_aggregated.c", f"-I{PREFIX}/include", f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lpnetcdf",
                   cc="mpicc.openmpi")
AGGREGATORS = 0 if os.environ.get("CONTROL") else 2
WHOLE = "1 1 1 1"


def printed_by(store, path, steps):
    for step in steps:
        with Launch(store, [PROGRAM, path, step, AGGREGATORS], 4) as job:
            require(job.ends(), f"{step} did not end")
            require(step == "show" or (job.process.returncode == 0) == (step != "die"), f"{step} went wrong: {job.out()}{job.err()[-300:]}")
    return job.out().strip()


def require_right_without_sheaf(*steps):
    require(printed_by(Plain(), SCRATCH / "plain.nc", steps) == WHOLE, "the program is wrong under plain MPI")


def judge(*steps):
    def problems_of(store):
        found = printed_by(store, name_in(store, "f.nc"), steps)
        return [] if found == WHOLE else [f"read {found}"]

    problems = on_every_store(problems_of)
    verdict(not problems, "; ".join(problems) or f"every store gave {WHOLE}")
