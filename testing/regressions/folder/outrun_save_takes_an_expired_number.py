#!/usr/bin/python3
"""Promises 12 and 34. As `container_hides_the_outer_store`, but both jobs count alike. The fast one saves 2, 3 and 4, so its 2 has expired
when the slow one's rename lands. The slow save must fail, and the flat file must stay checkpoint 4."""
from bound import *

LOAD, NUMBERS = whole(SIZE), (3, 4, 5) if "CONTROL" in os.environ else (2, 3, 4)
with mounted("-t", "tmpfs", "tmpfs") as place:
    outer, inner = Folder(place, SHEAF_FORMAT="flat"), Folder()
    saves(outer, LOAD, "run/f", 1)
    trap = Trap(outer).on("rename * -> run/f.sheaf/2", "hold")
    with Job(outer, 2, **trap.env) as job:
        job.call("load", LOAD), job.call("fill", 22), job.start("write", "run/f", 2)
        trap.wait()
        saves(inner, LOAD, "f", *NUMBERS, wrap=in_container(place, inner, hides_outer=True))
        trap.go()
        slow = job.finish()
        job.leave()
    is_newest, left = (place / "run/f").read_bytes() == image(SIZE, NUMBERS[-1]), kept(outer, "run/f")
verdict(slow.status != OK and is_newest, f"the slow save gave {name(slow.status)}, {left} are kept, and DIR/run/f is {'the newest' if is_newest else 'an older one'}")
