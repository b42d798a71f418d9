#!/usr/bin/python3
"""Promises 23, 24 and 34. A flat save is paused just before its commit, and DIR/FILE is deleted. A restart must bring that back, for which
it takes the file's turn. The save must still succeed, and replace the file."""
from trap import OK, Folder, Job, MiB, Trap, eventually, image, name, require, saves, verdict, whole

folder, load = Folder(SHEAF_FORMAT="flat"), whole(MiB)
saves(folder, load, "f", 1)
pause = Trap(folder).on("rename * -> f.sheaf/2", "hold")
with Job(folder, 2, **pause.env) as job, Job(folder, 2) as reader:
    job.call("load", load)
    job.call("fill", 2)
    job.start("write", "f", 2)
    pause.wait()
    (folder.dir / "f").unlink()
    require(reader.read(load, "f").status == OK, "the restart failed")
    is_back = eventually((folder.dir / "f").exists, 60)
    pause.go()
    saved = job.finish()
    is_replaced = saved.status == OK and (folder.dir / "f").read_bytes() == image(MiB, 2)
verdict(is_back and is_replaced, f"the file came back: {is_back}. The save gave {name(saved.status)}, and replaced it: {is_replaced}")
