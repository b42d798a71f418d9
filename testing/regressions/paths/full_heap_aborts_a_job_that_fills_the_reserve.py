#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". After a new folder's first open, its reserve is written in the background.
The layer gets no memory from the moment at which that directory is made. The job must end all the same."""
from rig import KIT, Mpi, eventually, folder, program, read_or_empty, require, shim, verdict

where, own = folder(), folder(count=bytes(8))
command = [program("mpich", "no_memory_for_the_layer.c"), 2, 1, own / "starve", where / ".sheaf/reserve/0"]
job = Mpi("mpich", 1, where, command, preload=[shim(KIT / "fs_shim.c")], SHEAF_STORE=where,
          SHIM_COUNT=own / "count", SHIM_LOG=own / "log", SHIM_PREFIX=where, SHIM_MATCH="mkdir */reserve",
          SHIM_AT=0, SHIM_ERRNO=-2, SHIM_SLEEP=0, SHIM_UNTIL=own / "starve.ready")
require(eventually(lambda: "FAULT" in read_or_empty(own / "log"), 100), f"the reserve was not begun: {job.err}")
(own / "starve").touch()
verdict(job.wait(200).is_clean, f"{job} {job.err.strip()[:100]}")
