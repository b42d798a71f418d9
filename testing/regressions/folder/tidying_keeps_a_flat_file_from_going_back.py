#!/usr/bin/python3
"""Promise 9: empty directories may be deleted at any time. Somebody does that just after `sheaf rm --after` of a flat file has taken its turn.
That must not make it begin again: one who keeps tidying would make it fail, with the older image in place. In the control nobody tidies."""
from concurrent.futures import ThreadPoolExecutor

from trap import *


def go_back(is_tidied):
    folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="3")
    saves(folder, whole(MiB), "f", 1, 2, 3)
    trap = Trap(folder).on("rename */turn -> */turn", "holdafter", span=ALWAYS)
    with ThreadPoolExecutor() as pool:
        command = pool.submit(folder.sheaf, "rm", "f", "--after", 1, **trap.env)
        trap.wait()
        if is_tidied:
            run("find", folder.dir, "-mindepth", 1, "-type", "d", "-empty", "-delete")
        trap.go()
    return command.result().returncode, kept(folder, "f"), (folder.dir / "f").read_bytes() == image(MiB, 1), len(trap.hits())


require((control := go_back(is_tidied=False)) == (0, [1], True, 1), f"the control gave {control}")
found = go_back(is_tidied=True)
verdict(found == control, f"its status, what is kept, whether the flat file is 1, and its tries: {found}")
