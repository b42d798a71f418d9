#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". There is no memory even for the record of a nonblocking call.
In the second case the job starts more such calls at once than the layer's reserve has room for."""
from rig import *

wrong = []
for command in [[program("mpich", "no_memory.c")], [program("mpich", "no_memory_for_the_layer.c"), 50000, 50000]]:
    where = folder()
    job = Mpi("mpich", 1, where, command, SHEAF_STORE=where, MALLOC_ARENA_MAX=1).wait(120)
    require(job.outcomes("open") == ["ok"], f"the job: {job}")
    if not job.is_clean:
        wrong.append(f"{Path(command[0]).name}: {job}: {job.err.strip()[:100]}")
verdict(not wrong, "; ".join(wrong) or "both jobs ended")
