#!/usr/bin/python3
"""Promise 41: a checkpoint in which a job has found rot does not count towards `keep`. A file keeps one checkpoint, a job is killed just
after a commit, and that checkpoint rots. The next save finds the folder full, reads it, meets the rot, and is refused. Its user gets
more room and saves with SHEAF_KEEP=2, which must keep the first checkpoint. With CONTROL=1 `sheaf verify` finds the rot.
Needs root, for a tmpfs."""
import os

from trap import NO_SPACE, OK, SCRATCH, Folder, MiB, Trap, kept, killed_save, mounted, require, run, save, saves, verdict, whole

SIZE = 16 * MiB
load, log, is_told = whole(SIZE), SCRATCH / "refused.log", True
with mounted("-t", "tmpfs", "-o", f"size={3 * SIZE - 5 * MiB}", "tmpfs") as place:
    folder = Folder(place, SHEAF_KEEP="1")
    saves(folder, load, "f", 1)
    killed_save(folder, whole(SIZE, 1), "f", 2, "rename f.sheaf/1 -> *")
    require(kept(folder, "f") == [1, 2], "the expiry was not missed")
    rotten = max((place / "f.sheaf/2").iterdir(), key=lambda path: path.stat().st_size)
    before = rotten.stat()
    with open(rotten, "r+b") as file:
        file.seek(100000)
        file.write(b"rot")
    os.utime(rotten, ns=(before.st_atime_ns, before.st_mtime_ns))
    if os.environ.get("CONTROL"):
        require(folder.sheaf("verify", "f").returncode, "verify found nothing")
    else:
        trap = Trap(folder, log=True)
        require(save(folder, load, "f", 3, log=log, **trap.env).status == NO_SPACE, "the save was not refused")
        require(f"read f.sheaf/2/{rotten.name}" in (trap.dir / "log").read_text(), "the save did not read the rotten file")
        is_told = rotten.name in log.read_text()
    run("mount", "-o", f"remount,size={9 * SIZE}", place)
    require(save(folder, load, "f", 3, SHEAF_KEEP="2").status == OK, "the last save failed")
    left = kept(folder, "f")
verdict(1 in left and is_told, f"the folder keeps {left}, of which 2 is rotten. The refused job {'named' if is_told else 'hid'} the rot")
