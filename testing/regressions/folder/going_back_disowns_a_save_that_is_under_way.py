#!/usr/bin/python3
"""Promise 10. `sheaf rm --after 1` runs while a flat save over checkpoint 1 has written its image, and that save then commits.
Its directory is later removed by hand. The flat file is still Sheaf's own, so the next save must replace it."""
import shutil
import time

from trap import OK, Folder, Job, MiB, Trap, image, name, require, save, saves, verdict, whole

folder = Folder(SHEAF_FORMAT="flat")
load = whole(MiB)
saves(folder, load, "f", 1)
trap = Trap(folder).on("rename */turn -> */turn", "hold")
with Job(folder, 2, **trap.env) as job:
    job.call("load", load)
    job.call("fill", 2)
    job.start("write", "f", 2)
    trap.wait()
    # The image must be older than the going back by the file system's clock, which moves in ticks.
    time.sleep(0.1)
    require(folder.sheaf("rm", "f", "--after", 1).returncode == 0, "going back failed")
    trap.go()
    saved = job.finish()
    job.leave()
require(saved.status == OK, f"the save that was under way gave {saved.error}")
shutil.rmtree(folder.dir / "f.sheaf/2")
saved = save(folder, load, "f", 3)
verdict(saved.status == OK and (folder.dir / "f").read_bytes() == image(MiB, 3), f"the next save gave {name(saved.status)} {saved.error}")
