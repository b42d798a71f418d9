#!/usr/bin/python3
"""Promises 59 and 90: the end of a program commits a file that it has flushed, and no other. netCDF syncs by itself whenever it leaves
define mode, and PnetCDF with NC_SHARE after every write. Each case follows a whole save of ones."""
import glob
from concurrent.futures import ThreadPoolExecutor

from hdf5_endings import HERE, ROUTES, SCRATCH, Run, new_name, require, run, verdict


def built(*flags):
    program = SCRATCH / new_name(8)
    run("mpicc.openmpi", "-O2", HERE / "netcdf_last_steps.c", "-o", program, *flags)
    return program


ENDINGS = {"enddef": "1 1", "enddef a": "1 1", "enddef a redef enddef": "1 1", "enddef a b sync": "2 2"}
LIBRARIES = {
    # A write leaves define mode too.
    "netCDF": (built(*[f"-I{it}" for it in glob.glob("/usr/lib/*/netcdf/mpi/include")], "-lnetcdf_mpi"), {"a b sync": "2 2"}),
    "PnetCDF": (built("-DWITH_PNETCDF", "-lpnetcdf"), {}),
    "static PnetCDF": (built("-DWITH_PNETCDF", "-l:libpnetcdf.a"), {}),
}


def mistake(case):
    library, prefix, ending, due = case
    saves = Run(LIBRARIES[library][0], prefix)
    for value, steps in (1, "create enddef a b close"), (2, f"create {ending}"):
        job = saves.job(value, steps)
        require(job.process.returncode == 0, f"{library} {steps} went wrong: {job.err()[-300:]}")
    found = saves.last_whole("show close")
    return found != due and f"{library} {prefix} {ending}: {found}"


cases = [(library, prefix, *case) for library, (_, more) in LIBRARIES.items() for prefix in ROUTES.values()
         for case in (ENDINGS | more).items()]
with ThreadPoolExecutor(4) as pool:
    wrong = list(filter(None, pool.map(mistake, cases)))
verdict(not wrong, f"of {len(cases)} endings, these went wrong: {wrong}")
