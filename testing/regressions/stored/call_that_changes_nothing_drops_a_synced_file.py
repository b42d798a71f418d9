#!/usr/bin/python3
"""Promise 59: MPI_Finalize commits an open file if every rank has synced it since its last change. After the sync the ranks write no
bytes, or set the size that the file has. The first drops an ordinary path, and the second a stored file. A preallocation within the file
drops both. CONTROL=1 makes no such call."""
import os

from every_store import contents, name_in, on_every_store
from steps import new_name, require, runs, take, verdict

CALLS = ["meet"] if os.environ.get("CONTROL") else ["write_all a 0 0 x", "resize a 200", "extend a 150"]


def is_dropped(store, call):
    file = new_name()
    def save(letter):
        return [f"open a world new {name_in(store, file)}", f"write_all a 0+ 100 {letter}"]
    for steps in [*save("o"), "close a"], [*save("n"), "sync a", call]:
        job = take(store, steps)
        require(job.process.returncode == 0 and not job.failures(), f"a job went wrong: {job.failures()} {job.err()[-300:]}")
    return runs(contents(store, file)) != "n*200"


dropped = on_every_store(lambda store: [call for call in CALLS if is_dropped(store, call)])
verdict(not dropped, f"the synced save was not committed after {dropped}" if dropped else "each synced save was committed")
