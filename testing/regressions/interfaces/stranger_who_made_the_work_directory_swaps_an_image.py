#!/usr/bin/python3
"""The folder's permissions say who may write. In a sticky folder a stranger is the first to make FILE.sheaf, so he can rename what
is in it. While the owner's flat save is between its commit and its rename, he puts a turn of his own in the place of the save's."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

owner, stranger = as_user(OWNER), as_user(STRANGER)
folder, load = Folder(directory("shared", 0, 0o1777), SHEAF_FORMAT="flat"), small_load()
sea, files, trap = folder.dir / "sea", folder.dir / "sea.sheaf", Trap(folder)
run("chown", "-R", OWNER, trap.dir)
run(*stranger, "sh", "-c", f"umask 0; mkdir -p {files}")
with Job(folder, wrap=lambda rank: owner + trap.only(rank)(rank)) as job:
    if job.joined.status != OK or job.save(load, "sea", 1).status != OK:
        # The trap is for a later save, which this refusal prevents.
        may_not_fire("trap.c")
        verdict(True, "the owner's job refuses the folder")
    require(attempt(*stranger, "rm", "-f", sea).returncode != 0, "the stranger can remove the file himself")
    trap.on("rename */save-* -> sea.sheaf/2", "holdafter")
    job.call("fill", 2), job.start("write", "sea", 2)
    trap.wait()
    [turn] = files.glob(".work/turn/*")
    attempt(*stranger, "sh", "-ec", f"umask 0; mv {turn.parents[1]} {files}/aside; mkdir -p {turn}; echo planted > {turn}/image")
    trap.go()
    saved = job.finish()
    job.leave()
verdict(sea.stat().st_uid == OWNER, f"the save gave {name(saved.status)}, and DIR/sea belongs to user {sea.stat().st_uid}")
