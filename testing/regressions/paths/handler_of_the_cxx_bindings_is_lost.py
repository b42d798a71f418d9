#!/usr/bin/python3
"""Promises 50 and 138: a handler that is made by MPICH's MPI::File::Create_errhandler is called, and gets its file.
One control lacks the layer, and the others make the handler through the C interface."""

import shutil

from rig import SCRATCH, Mpi, folder, program, require, verdict


def trouble(model, name, sheaf=True):
    job = Mpi("mpich", 1, folder(), [model, name], sheaf, SHEAF_STORE=folder()).wait()
    return None if job.is_clean and len(job.lines) == 4 else str(job)


NAMES = ["rst", "sheaf:rst"]
plain = shutil.move(program("mpich", "counting_handler.cc", cc="mpicxx"), SCRATCH / "plain")
bound = program("mpich", "counting_handler.cc", "-DBINDINGS", cc="mpicxx")
controls = [trouble(bound, "rst", sheaf=False), *(trouble(plain, name) for name in NAMES)]
require(not any(controls), f"a control went wrong: {controls}")
wrong = {name: found for name in NAMES if (found := trouble(bound, name))}
verdict(not wrong, f"what went wrong: {wrong}" if wrong else "each call has called its handler with its file")
