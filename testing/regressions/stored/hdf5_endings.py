"""Runs hdf5_ending.c, for the scripts about a save with HDF5 that ends half way."""
from steps import *

ROUTES = {"stored": "sheaf:", "ordinary": ""}


def build(*flags):
    """HDF5's own wrapper leaves an object file where it runs."""
    where = Path(tempfile.mkdtemp(dir=SCRATCH))
    run("env", "-C", where, "h5pcc.openmpi", *flags, HERE / "hdf5_ending.c", "-o", "program")
    return where / "program"


def restart_after(program, ending, prefix, preload=()):
    """What a restart reads, after one whole save and one that has this `ending`."""
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for value, how in (1, "close"), (2, ending), (0, "close"):
        with Launch(store, [program, f"{prefix}restart.h5", value, how], 2, preload=preload, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (job.process.returncode == 0) == (how == "close"), f"{how} went wrong: {job.err()[-300:]}")
            if how == "exit" and job.process.returncode != 2:
                return f"exit status {job.process.returncode}"
            found = job.out().strip()
    return found


def judge(found):
    verdict(set(found.values()) == {"1 1"}, f"the two fields at the restart, which the last whole save left as 1 1: {found}")
