#!/usr/bin/python3
"""docs/folder.md: "A save needs room for the new checkpoint beside those that are kept". The folder has that room and half an
image more. In one save a write finds the folder full for a moment, and in another one node's writes hang."""
from trap import *

SIZE = 24 * MiB
load = whole(SIZE, 4)
FAULTS = {"a write that fails once": ("fail", errno.ENOSPC, 0, 1), "a writer that hangs": ("hold", 0, 0, ALWAYS)}


def outcome(fault):
    with mounted("-t", "tmpfs", "-o", f"size={SIZE * 5 // 2}", "tmpfs") as place:
        folder = Folder(place, SHEAF_FORMAT="flat", SHEAF_KEEP="1")
        trap = Trap(folder)
        with Job(folder, 4, 2, wrap=trap.only(2, 3)) as job:
            require(job.save(load, "f", 1).status == OK, "the first save failed")
            trap.on("write */save-*-0-0", *fault)
            saved = job.save(load, "f", 2)
            require(trap.hits(), "no write met the fault")
            trap.go()
            job.leave()
        return name(saved.status)


outcomes = {what: outcome(fault) for what, fault in FAULTS.items()}
verdict(set(outcomes.values()) == {"OK"}, outcomes)
