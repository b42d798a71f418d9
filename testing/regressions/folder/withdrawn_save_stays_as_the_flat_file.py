#!/usr/bin/python3
"""Promises 6 and 34. A save of 3 is outrun by a hidden 2, and is slow in taking itself back. A restart begins meanwhile, and publishes 3.
The flat file must end as the newest checkpoint, and the next save must succeed."""
from bound import *

LOAD = whole(SIZE)
with mounted("-t", "tmpfs", "tmpfs") as place:
    outer, inner = Folder(place, SHEAF_FORMAT="flat"), Folder()
    saves(outer, LOAD, "run/f", 1)
    trap = Trap(outer).on("rename * -> run/f.sheaf/3", "hold").on("rename run/f.sheaf/3 -> *", "fail", errno.EIO, span=ALWAYS)
    of_reader = Trap(outer).on("setxattr run/f.sheaf/3/*", "hold")
    with Job(outer, 2, **trap.env) as job, Job(outer, 2, **of_reader.env) as reader:
        job.call("load", LOAD), job.call("fill", 3), job.start("write", "run/f", 3)
        trap.wait()
        saves(inner, LOAD, "f", 2, wrap=in_container(place, inner, hides_outer=True))
        trap.go()
        eventually(lambda: len(trap.hits()) > 1, 5)
        reader.call("load", LOAD), reader.start("read", "run/f", 0, -1)
        eventually(of_reader.hits, 5)
        (trap.dir / "rules").write_text("")
        slow = job.finish()
        of_reader.go(), reader.finish(), reader.leave(), job.leave()
    newest = restart(outer, LOAD, "run/f").number
    shown = next(number for number in (1, 2, 3) if (place / "run/f").read_bytes() == image(SIZE, number))
    then = save(outer, LOAD, "run/f", 4)
# Only a build that takes a commit back makes the first call, and leaves the second to a reader.
may_not_fire("rename run/f.sheaf/3 -> *", "setxattr run/f.sheaf/3/*")
verdict(shown == newest and then.status == OK, f"save 3 gave {name(slow.status)}, the newest is {newest}, DIR/run/f is {shown}, and the next save gives {name(then.status)}")
