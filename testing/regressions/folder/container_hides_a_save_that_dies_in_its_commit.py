#!/usr/bin/python3
"""Promise 4. As `container_hides_a_slow_newer_save`, but the slow job dies straight after its rename, so it can mend nothing afterwards.
The newest checkpoint must still have the bytes that only the other save has declared."""
from bound import *

OF_SLOW, OF_FAST = layout([[(0, 100)]], SIZE), layout([[(5000, 100)], []], SIZE)
with mounted("-t", "tmpfs", "tmpfs") as place:
    outer, inner = Folder(place), Folder()
    saves(outer, whole(SIZE), "run/f", 1)
    trap = Trap(outer).on("link * -> */success", "hold").on("rename * -> run/f.sheaf/3", "killafter")
    with Job(outer, 1, 1, **trap.env) as job, suppress(Hung):
        job.call("load", OF_SLOW), job.call("fill", 3), job.start("write", "run/f", 3)
        trap.wait()
        fast = save(inner, OF_FAST, "f", 2, wrap=in_container(place, inner, hides_outer=True))
        trap.go()
        job.finish()
    newest = restart(outer, OF_FAST, "run/f", 0, 2)
if newest.number == 2:
    # The slow save has been overtaken, and so never came to its rename.
    may_not_fire("rename * -> run/f.sheaf/3")
verdict(fast.status != OK or not newest.wrong, f"save 2 gave {name(fast.status)}, and checkpoint {newest.number} lacks {newest.wrong} of its bytes")
