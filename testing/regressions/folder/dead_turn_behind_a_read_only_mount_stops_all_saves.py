#!/usr/bin/python3
"""A job that is killed must not stop its successor. A job dies in its commit of run/f in the store DIR. The next saves f to a bind mount of DIR/run,
in a container that also shows DIR, read-only. In the control the container shows DIR as it is."""
from trap import *

SIZE = 2 * MiB
load = whole(SIZE)


def next_save(is_read_only):
    with mounted("-t", "tmpfs", "tmpfs") as place:
        outer, inner = Folder(place), Folder()
        saves(outer, load, "run/f", 1)
        killed_save(outer, layout(deal(SIZE, 65536, 1), SIZE), "run/f", 2, "rename * -> run/f.sheaf/2", "killafter")
        mount = f"mount --bind {place}/run {inner.dir}" + f" && mount -o remount,bind,ro {place}" * is_read_only
        return save(inner, load, "f", 3, wrap=lambda rank: ["unshare", "--mount", "sh", "-c", mount + ' && exec "$0"'])


require(next_save(False).status == OK, "the control failed")
saved = next_save(True)
verdict(saved.status == OK, f"the save gave {name(saved.status)} after {saved.seconds} s: {saved.error}")
