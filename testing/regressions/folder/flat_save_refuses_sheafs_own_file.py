#!/usr/bin/python3
"""docs/folder.md: checkpoints may be deleted by hand, and "if checkpoints are left, a restart warns of that, and the next save replaces"
the flat file. The newest directory is deleted after a `touch`, after `cp -r` or after `cp -a`, or the newest 33 are. With CONTROL=1 one
is deleted, and no more is done."""
import os
import shutil
import time

from trap import Folder, MiB, OK, image, name, require, run, save, saves, verdict, whole

load, IS_CONTROL = whole(MiB), os.environ.get("CONTROL") == "1"


def next_save(case):
    count = 35 if case == "33 deleted" else 2
    folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="40")
    saves(folder, load, "f", *range(1, count + 1))
    if case == "touch" and not IS_CONTROL:
        time.sleep(1.1)
        run("touch", folder.dir / "f")
    if case.startswith("cp") and not IS_CONTROL:
        run(*case.split(), folder.dir, f"{folder.dir}-copy")
        folder = Folder(f"{folder.dir}-copy")
    for number in range(3 if count > 2 and not IS_CONTROL else count, count + 1):
        shutil.rmtree(folder.dir / f"f.sheaf/{number}")
    saved = save(folder, load, "f", 50)
    require((folder.dir / "f").read_bytes() == image(MiB, 50 if saved.status == OK else count), "the flat file has other bytes")
    return name(saved.status)


found = {case: next_save(case) for case in ("touch", "cp -r", "cp -a", "33 deleted")}
verdict(set(found.values()) == {"OK"}, f"the next save gave {found}")
