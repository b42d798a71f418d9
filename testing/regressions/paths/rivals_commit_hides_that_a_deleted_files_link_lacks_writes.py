#!/usr/bin/python3
"""Promises 47 and 53. A job writes and syncs a file with two names, and deletes the name by which it has it open. While it is held in its close,
after one of its looks at that name, another job saves a new file there. If the close succeeds, the other name must have its bytes."""
from concurrent.futures import ThreadPoolExecutor

from rig import *


def outcome(skip):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    os.link(where / "rst", where / "latest")
    steps = f"open,0,world,w,rst write,0,a,0,8 sync,0 delete,rst sh,touch${{IFS}}{gate}.armed close,0"
    job = Mpi("mpich", 1, where, steps, preload=[shim(HERE / "hold_missing.c")], HOLD=gate, HOLD_SKIP=skip)
    is_held = Path(f"{gate}.ready").exists
    require(eventually(lambda: is_held() or job.process.poll() is not None, 60), "the job did not reach its close")
    if is_held():
        require(Mpi("mpich", 1, where, "open,0,world,wc,rst write,0,b,0,4 close,0").wait().outcomes("close"), "the rival did not close")
    gate.touch()
    return is_held(), job.wait().is_clean, runs(where / "latest")


with ThreadPoolExecutor(3) as pool:
    found = list(pool.map(outcome, range(12)))
require(found[0][0], "the close was not held")
require(found[-1] == (False, True, "a8o8"), f"the control, which is never held, gave {found[-1]}")
lost = [(skip, other) for skip, (_, is_clean, other) in enumerate(found) if is_clean and other != "a8o8"]
verdict(not lost, f"closes that succeeded without their bytes, as (looks before the hold, the other name): {lost}")
