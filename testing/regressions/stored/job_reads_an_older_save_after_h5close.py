#!/usr/bin/python3
"""Promise 90. A model writes a whole save and leaves it to H5close, which commits nothing and gives no error. The job must not then take
the save before for that one, whether it opens the file to read or to change it, and by whichever path. A new save must end the refusal."""
from hdf5_endings import ROUTES, Run
from steps import hdf5_program, verdict

program = hdf5_program("hdf5_last_steps.c")
REFUSAL = "has left its last save of it unfinished"
# The steps after both fields are written, what the job must then read, and whether an open must be refused.
CASES = {
    "close shut again show close": ("2 2", False),
    "flush shut again show close": ("2 2", False),
    "shut again show": ("", True),
    "shut again respell show": ("", True),
    "shut again open": ("", True),
    "shut again create a close show close": ("2 0", False),
}


def outcome(prefix, steps):
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize")
    job = saves.job(2, f"create a b {steps} finalize", SPELLING=f"{prefix or f'{saves.dir}/'}{saves.name}")
    return job.out().strip(), REFUSAL in job.err()


found = {(route, steps): outcome(prefix, steps) for route, prefix in ROUTES.items() for steps in CASES}
wrong = {case: got for case, got in found.items() if got != CASES[case[1]]}
verdict(not wrong, f"after a save of 2 2, what the job read and whether it was refused: {wrong or 'all as due'}")
