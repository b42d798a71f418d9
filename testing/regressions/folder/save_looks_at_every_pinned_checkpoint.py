#!/usr/bin/python3
"""Promise 246. A file may have thousands of pinned checkpoints. A job's first save must look into no more directories for that."""
import re

from trap import Folder, Trap, require, saves, verdict, whole

load = whole(4096)


def directories_looked_into(format, pinned):
    folder = Folder(SHEAF_FORMAT=format)
    saves(folder, load, "f", *range(1, pinned + 1), SHEAF_KEEP_EVERY="1")
    saves(folder, load, "f", 1001, 1002, 1003)
    trap = Trap(folder, log=True)
    saves(folder, load, "f", 1004, **trap.env)
    numbers = set(re.findall(r"f\.sheaf/(\d+)", (trap.dir / "log").read_text()))
    require("1003" in numbers, "the log lacks the save's base")
    return len(numbers)


found = {format: [directories_looked_into(format, pinned) for pinned in (40, 80)] for format in ("segments", "flat")}
verdict(all(few == many for few, many in found.values()), f"with 40 and 80 pinned, a save looks into {found} directories")
