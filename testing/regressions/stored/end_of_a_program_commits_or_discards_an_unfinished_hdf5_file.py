#!/usr/bin/python3
"""Promise 90: the end of a program commits no unfinished HDF5 file, and leaves its bytes in sight. A finished one is committed.
Each case follows a whole save of ones, and gives what the restart must read, and what the unfinished file must hold."""
from concurrent.futures import ThreadPoolExecutor

from hdf5_endings import ROUTES, Run, hdf5_program, verdict

COMMITTED = "2 2", None
CASES = {
    "create a finalize": ("1 1", "2 0"),
    "create a b exit0": ("1 1", "2 2"),
    "open a finalize": ("1 1", "2 1"),
    "create a flush b finalize": ("1 1", "2 2"),
    "create a b flush note finalize": ("1 1", "2 2"),
    "create a b flush exit2": ("1 1", "2 2"),
    "create a b flush later exit2 finalize": ("1 1", "2 2"),
    "create a flush later exit0 b": ("1 1", "2 2"),
    "create a later exit2 close": ("1 1", "2 0"),
    "open finalize": ("1 1", None),
    "create a b flush finalize": COMMITTED,
    "create a b flush exit0": COMMITTED,
    "latest together create a b flush finalize": COMMITTED,
    "open a b flush finalize": COMMITTED,
    "create a b close exit2": COMMITTED,
    "create a b later exit0 close finalize": COMMITTED,
    "create a b later exit0 flush finalize": COMMITTED,
}
# An exit with an error, or without finalizing, leaves doubt after HDF5's close. No other ending may have the restart refused.
IN_DOUBT = {"create a b close exit2", "create a b flush exit0"}
programs = hdf5_program("hdf5_last_steps.c"), hdf5_program("hdf5_last_steps.c", linking="static")


def mistake(case):
    program, prefix, steps, due = case
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize")
    found = saves.left_by(steps, is_in_doubt=steps in IN_DOUBT)
    return found != due and f"{program.name} {prefix} {steps}: {found}"


cases = [(program, prefix, *case) for program in programs for prefix in ROUTES.values() for case in CASES.items()]
with ThreadPoolExecutor(4) as pool:
    wrong = list(filter(None, pool.map(mistake, cases)))
verdict(not wrong, f"of {len(cases)} endings, these went wrong: {wrong}")
