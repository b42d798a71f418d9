#!/usr/bin/python3
"""Promises 90, 48 and 56: HDF5's own close of an unsynced file at the program's end commits nothing. Half way through a save, all ranks
call MPI_Finalize and exit(2), or exit(0). HDF5_2 names a folder with the include/ and lib/ of HDF5 2 for Open MPI, such as conda-forge's
without its own MPI. With CONTROL=1 the program is compiled with -fPIC, so that it gets no copies of HDF5's variables."""
import os

from every_store import name_in, on_every_store
from steps import HERE, Launch, compiled, fixture, require, verdict

prefix = fixture("HDF5_2")
program = compiled(HERE / "hdf5_ending.c", *["-fPIC"] * bool(os.environ.get("CONTROL")), f"-I{prefix}/include", f"-L{prefix}/lib",
                   f"-Wl,-rpath,{prefix}/lib", "-lhdf5", cc="mpicc.openmpi")


def restart_after(store, ending):
    for value, how in (1, "close"), (2, ending), (0, "close"):
        with Launch(store, [program, name_in(store, f"{ending}.h5"), value, how], 2) as job:
            require(job.ends() and (job.process.returncode == 0) == (how == "close"), f"{how} went wrong: {job.err()[-300:]}")
    return job.out().strip()


def problems_of(store):
    return [f"{found} after {ending}" for ending in ("finalize", "stop") if (found := restart_after(store, ending)) != "1 1"]


problems = on_every_store(problems_of)
verdict(not problems, "the last whole save was 1 1, and the restart read " + ("; ".join(problems) or "that"))
