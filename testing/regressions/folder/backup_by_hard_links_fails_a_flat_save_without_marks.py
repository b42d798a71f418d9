#!/usr/bin/python3
"""Promise 9. As backup_by_hard_links_fails_a_flat_save, on a file system that keeps no user attributes."""
import errno

from trap import ALWAYS, OK, Folder, Job, MiB, Trap, eventually, image, name, require, restart, run, saves, verdict, whole

folder = Folder(SHEAF_FORMAT="flat")
load = whole(MiB)
trap = Trap(folder).on("[gs]etxattr *", "fail", errno.EOPNOTSUPP, span=ALWAYS)
saves(folder, load, "f", 1, **trap.env)
trap.on("fsync */unsealed.*", "hold")
with Job(folder, 2, **trap.env) as job:
    job.call("load", load)
    job.call("fill", 2)
    job.start("write", "f", 2)
    require(eventually(lambda: any(hit.startswith("fsync") for hit in trap.hits()), 30), "the image's sync was not held")
    run("cp", "-al", folder.dir / "f.sheaf", Folder().dir)
    trap.go()
    saved = job.finish()
newest = 2 if saved.status == OK else 1
require(restart(folder, load, "f")[:3] == (OK, newest, 0) and (folder.dir / "f").read_bytes() == image(MiB, newest), "the file is harmed")
verdict(saved.status == OK, f"the save gave {name(saved.status)}: {saved.error}")
