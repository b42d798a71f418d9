#!/usr/bin/python3
"""Permissions say who may read. A flat save must not let in a user whom the access control list of DIR/FILE or its directory keeps out, nor
open a private list of arrays. That also holds if the image is copied before its commit, as it is when a backup has read it."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

sys.path.insert(0, str(HERE.parent / "folder"))
from trap import ALWAYS, Trap, saves, whole

os.umask(0o022)
stranger, load = as_user(STRANGER), whole(SIZE)


def is_open(path):
    return attempt(*stranger, "head", "-c1", path).returncode == 0


def is_opened_by_a_save(close, is_copied):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "sea", 1)
    close(folder.dir / "sea")
    require(not is_open(folder.dir / "sea"), "the file cannot be closed")
    trap = Trap(folder).on("write */save-*-0-0", "hold", span=ALWAYS)
    with Job(folder, 2, **trap.env) as job:
        job.call("load", load)
        job.call("fill", 2)
        job.start("write", "sea", 2)
        trap.wait()
        [first] = found_in(folder.dir, "**/unsealed.*")
        was_open, inode = is_open(first), first.stat().st_ino
        if is_copied:
            # As a read would, also where the file system does not record reads.
            os.utime(first, (time.time() + 60, first.stat().st_mtime))
        trap.go()
        require(job.finish().status == OK, "the save failed")
        job.leave()
    require(not is_copied or (folder.dir / "sea").stat().st_ino != inode, "the image was not copied")
    return was_open or is_open(folder.dir / "sea")


def is_open_below_a_list():
    folder = Folder(SHEAF_FORMAT="flat")
    (folder.dir / "private").mkdir()
    shut_out_the_stranger(folder.dir / "private")
    trap = Trap(folder).on("write */save-*-0-0", "hold", span=ALWAYS)
    with Job(folder, 2, **trap.env) as job:
        job.call("load", load)
        job.call("fill", 1)
        job.start("write", "private/sea", 1)
        trap.wait()
        [being_built] = found_in(folder.dir, "**/unsealed.*")
        was_open = is_open(being_built)
        trap.go()
        require(job.finish().status == OK, "the save failed")
    return was_open


def is_list_opened():
    folder, model = Folder(SHEAF_FORMAT="flat"), client("examples/arrays.c")
    listed = folder.dir / "sea.sheaf.json"
    run(RELEASE / "sheaf", "run", "-n", 2, "--", model, **folder.env)
    listed.chmod(0o600)
    before = listed.read_bytes()
    # A checkpoint without arrays has another list.
    saves(folder, load, "sea", 100)
    require(listed.read_bytes() != before, "the list was not replaced")
    return is_open(listed)


opened = {
    "mode 600, copied": is_opened_by_a_save(lambda path: path.chmod(0o600), True),
    "shut out by name": is_opened_by_a_save(shut_out_the_stranger, False),
    "shut out by name, copied": is_opened_by_a_save(shut_out_the_stranger, True),
    "shut out of its directory by name": is_open_below_a_list(),
    "the list of arrays": is_list_opened(),
}
verdict(not any(opened.values()), f"whether another user can read it: {opened}")
