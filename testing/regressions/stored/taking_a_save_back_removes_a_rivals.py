#!/usr/bin/python3
"""Promise 47: a close that succeeds has committed. A job fails after H5close, so each of its ranks takes its half save back.
A rival saves the file between two ranks' turns, or while one rank is held before one of its looks at the file. That save must stay."""
import importlib
import sys
from concurrent.futures import ThreadPoolExecutor

from hdf5_endings import Run
from steps import HERE, Cluster, Folder, Launch, eventually, hdf5_program, require, shim, verdict

sys.path.insert(0, str(HERE.parent / "folder"))
Trap = importlib.import_module("trap").Trap

# Those up to the one on which the going back rests.
LOOKS = 3
program = hdf5_program("hdf5_last_steps.c")
# The shell hides a rank's status, for which the launcher would kill the other.
RANK = '''if [ "$OMPI_COMM_WORLD_RANK" = 0 ]; then "$@" $FIRST; touch ended; else "$@" wait exit2; fi; true'''


def restart(store, prefix, look=None):
    saves = Run(program, prefix, store)
    saves.job(1, "create a b close finalize")
    trap = None if look is None else Trap(store)
    settings = dict(trap.env, FIRST="exit0") if trap else {"FIRST": "exit2"}
    preload = [settings.pop("LD_PRELOAD")] if trap else []
    command = ["sh", "-c", RANK, "sh", program, f"{prefix}restart.h5", 2, "create", "a", "shut", "finalize"]
    with Launch(store, command, 2, preload=preload, cwd=saves.dir, SHEAF_PATHS=saves.dir, **settings) as job:
        require(eventually((saves.dir / "ended").exists, 100), f"rank 0 did not end: {job.err()[-300:]}")
        if trap:
            # As if rank 0 had got this far, so that rank 1 has only the going back left.
            saves.job(2, "create a close finalize", "restart.h5.incomplete")
            trap.on("open restart.h5.sheaf/1/description", "hold", first=look)
            (saves.dir / "go").touch()
            trap.wait(100)
        rival = saves.job(3, "create a b close finalize")
        require(rival.process.returncode == 0 and "has failed" not in rival.err(), f"the rival failed: {rival.err()[-300:]}")
        if trap:
            trap.go()
        (saves.dir / "go").touch()
        require(job.ends(), "the job did not end")
    return saves.job(0, "show finalize").out().strip()


shim(HERE.parent / "folder/trap.c")
with Cluster(3) as cluster, ThreadPoolExecutor(3) as pool:
    cases = {"servers": (cluster, "sheaf:"), "folder": (Folder(), "sheaf:"), "path": (Folder(), "")}
    # With fewer kept, the rival's save leaves nothing to go back to.
    cases |= {f"look {look}": (Folder(SHEAF_KEEP="3"), "sheaf:", look) for look in range(LOOKS)}
    found = dict(zip(cases, pool.map(lambda case: restart(*case), cases.values()), strict=True))
verdict(set(found.values()) == {"3 3"}, f"the rival saved 3 3, and the restart read {found}")
