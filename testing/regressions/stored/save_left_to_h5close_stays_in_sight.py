#!/usr/bin/python3
"""Promise 90. A model leaves a file to H5close, and then fails. In every store the restart must read the save before, and what was
written must stay in sight. So it must if it is the first, or the model has gone on. A save that was flushed must stand."""
import re

from every_store import Paths, on_every_store
from hdf5_endings import Run, hdf5_program, verdict

program = hdf5_program("hdf5_last_steps.c")
# Whether a save comes before, the steps, whether they leave doubt, and what the file and the unfinished one must then have.
CASES = [
    (True, "create a b shut finalize exit2", False, ("1 1", "2 2")),
    (False, "create a b shut finalize exit2", False, ("", "2 2")),
    (True, "create a b flush shut finalize exit2", True, ("2 2", None)),
    (True, "create a b shut raw unraw finalize exit2", False, ("1 1", "2 2")),
]


def problems(store):
    wrong = []
    is_path = isinstance(store, Paths)
    for number, (has_earlier, steps, is_in_doubt, due) in enumerate(CASES):
        saves = Run(program, "") if is_path else Run(program, "sheaf:", store, f"f{number}")
        if has_earlier:
            saves.job(1, "create a b close finalize")
        said = saves.job(2, steps).err()
        restart = saves.restart(is_in_doubt)
        named = re.search(r"\S+\.incomplete|\S*sheaf-incomplete/\S+", restart.err())
        found = restart.out().strip(), named and saves.job(0, "show finalize", named[0]).out().strip()
        if found != due:
            wrong.append(f"{steps} left {found}: {re.findall('sheaf: .*', said)}")
    return wrong


found = on_every_store(problems)
verdict(not found, "; ".join(found) or "just the flushed save was committed")
