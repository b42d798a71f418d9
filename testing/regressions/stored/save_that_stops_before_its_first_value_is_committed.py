#!/usr/bin/python3
"""Rows 90, 56 and 48: a failing exit, and HDF5's own close of a file that the program has not flushed, commit nothing. A Fortran model
creates its restart file anew, finds an error before it has written a value, and stops. The sync that H5Fcreate or nc_enddef makes by
itself passes for the program's, so the empty file replaces the last save. CONTROL=1 ends with `error stop`."""
import os

from every_store import Paths, name_in, on_every_store
from steps import HERE, Launch, compiled, found_in, new_name, require, verdict

ENDINGS = ["error stop"] if os.environ.get("CONTROL") else ["stop", "finalize, stop", "finalize, stop 1"]
program = compiled(HERE / "gives_up.f90", "-I/usr/include/hdf5/openmpi", "-lnetcdf_mpi", "-lhdf5_openmpi_fortran", "-lhdf5_openmpi",
                   cc="mpif90.openmpi")


def remove_unfinished(store, file):
    if isinstance(store, Paths):
        for draft in store.dir.glob(f"sheaf-incomplete/{file}.{'?' * 16}"):
            draft.unlink()
    else:
        store.sheaf("rm", f"{file}.incomplete")


def restart_after(store, library, ending):
    file = new_name()
    for value, how in (1, "close"), (2, ending), (0, "show"):
        # This job has ended well, so a restart is refused until its unfinished file is removed.
        if how == "show" and ending == "finalize, stop":
            remove_unfinished(store, file)
        with Launch(store, [program, library, name_in(store, file), value, how], 2) as job:
            require(job.ends() and job.process.returncode in ((0, 1) if how == ending else (0,)), f"{how} went wrong: {job.err()[-300:]}")
            found = job.out().strip()
    if found != "1" and isinstance(store, Paths) and not found_in(store.dir, f"sheaf-incomplete/{file}.*.replaced"):
        return f"{found}, and no copy of the last save is left"
    return found


def problems(store):
    found = {(library, ending): restart_after(store, library, ending) for library in ("netcdf", "hdf5") for ending in ENDINGS}
    return [f"{case} reads {value}" for case, value in found.items() if value != "1"]


wrong = on_every_store(problems)
print(*wrong, sep="\n")
verdict(not wrong, f"{len(wrong)} of {8 * len(ENDINGS)} restarts do not read the last whole save")
