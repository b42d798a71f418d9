#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". The layer gets no memory while it starts the thread for nonblocking collective calls,
or while it makes many of those, one after another. A call may fail, but the job must end, and a save that succeeds must be right."""
from rig import *

wrong = []
for flavour in ["mpich", "ompio"]:
    for ranks, calls in [(2, 2), (1, 20000)]:
        where = folder()
        job = Mpi(flavour, ranks, where, [program(flavour, "no_memory_for_the_layer.c"), calls, 1], SHEAF_STORE=where, SHEAF_FORMAT="flat").wait(200)
        require(job.outcomes("open") == ["ok"] * ranks and "no" not in job.outcomes("starved"), f"the job: {job}, {job.lines}")
        has_saved = set(job.outcomes("writes") + job.outcomes("close")) == {"ok"}
        if not job.is_clean or (has_saved and runs(where / "f") != f"a{ranks * calls}"):
            wrong.append(f"{flavour}, {ranks} ranks: {job}, the file is {runs(where / 'f')}: {job.err.strip()[:100]}")
verdict(not wrong, "; ".join(wrong) or "all the jobs ended")
