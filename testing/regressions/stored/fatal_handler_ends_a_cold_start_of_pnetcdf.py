#!/usr/bin/python3
"""Promise 26: the library never aborts its host. A PnetCDF program has made MPI's errors on files fatal. It looks for a restart file,
creates one, and tries again without clobbering. MPI has no error in any of that, as the control without Sheaf shows."""
from steps import *

STEPS = {"open f.nc": "missing", "clobber f.nc": "done", "keep f.nc": "exists"}


def answer(store, program, verb, path, cwd):
    with Launch(store, [program, verb, path], 2, cwd=cwd) as job:
        require(job.ends(), "the job did not end")
        return job.out().strip() if job.process.returncode == 0 else "aborted"


def answers(store, program, prefix, steps):
    cwd = tempfile.mkdtemp(dir=SCRATCH)
    return {step: answer(store, program, step.split()[0], prefix + step.split()[1], cwd) for step in steps}


wrong = []
for linking, library in {"shared": "-lpnetcdf", "static": "-l:libpnetcdf.a"}.items():
    program = SCRATCH / linking
    run("mpicc.openmpi", HERE / "pnetcdf_fatal_handler.c", "-o", program, library)
    require(answers(Plain, program, "", STEPS) == STEPS, "the control went wrong")
    wanted = STEPS | {"write other.nc": "handled"}
    found = answers(Folder(), program, "sheaf:", wanted)
    wrong += [f"{linking}, {step}: {got}" for step, got in found.items() if got != wanted[step]]
verdict(not wrong, "; ".join(wrong) or "only the program's own error reached its handler")
