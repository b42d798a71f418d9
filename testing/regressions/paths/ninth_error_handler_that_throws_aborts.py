#!/usr/bin/python3
"""Promises 26 and 50: a program that is right under its own MPI is right under SHEAF_PATHS. A C++ program has made nine error handlers
for files. The last throws, and the program catches that when it finds no restart file. The controls lack the layer, or make eight."""

from rig import Mpi, folder, program, require, verdict

MODEL = program("mpich", "ninth_handler.cc", cc="mpicxx")


def trouble(handlers, sheaf=True):
    job = Mpi("mpich", 1, folder(), [MODEL, handlers], sheaf).wait(120)
    return None if job.is_clean and job.outcomes("caught") == ["ok"] else f"caught {len(job.lines)} exceptions, and ended with {job}"


controls = [trouble(9, sheaf=False), trouble(8)]
require(not any(controls), f"a control went wrong: {controls}")
found = trouble(9)
verdict(not found, f"with nine handlers the job {found or 'caught its exception'}")
