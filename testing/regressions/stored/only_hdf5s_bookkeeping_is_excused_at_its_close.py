#!/usr/bin/python3
"""Promises 59 and 90: HDF5's own close commits a flushed file, whatever its settings make it write then, and no other.
Each case follows a whole save of ones."""
from concurrent.futures import ThreadPoolExecutor

from hdf5_endings import ROUTES, Run, hdf5_program, verdict

SETTINGS = "pages together", "persistent latest", "persistent shared", "pages shared latest together"
ENDINGS = {
    "create a b flush finalize": "2 2",
    "open a b flush exit0": "2 2",
    "create a b flush note finalize": "1 1",
    "create finalize": "1 1",
    "create a b flush shut finalize": "2 2",
}
program = hdf5_program("hdf5_last_steps.c")


def mistake(case):
    prefix, settings, ending = case
    saves = Run(program, prefix)
    saves.job(1, f"{settings} create a b close finalize")
    saves.job(2, f"{settings} {ending}", SHEAF_UPDATES=saves.name)
    found = saves.last_whole()
    return found != ENDINGS[ending] and f"{prefix} {settings} {ending}: {found}"


cases = [(prefix, settings, ending) for prefix in ROUTES.values() for settings in SETTINGS for ending in ENDINGS]
with ThreadPoolExecutor(4) as pool:
    wrong = list(filter(None, pool.map(mistake, cases)))
verdict(not wrong, f"of {len(cases)} endings, these went wrong: {wrong}")
