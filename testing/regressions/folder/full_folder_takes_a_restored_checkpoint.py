#!/usr/bin/python3
"""A user's own file is data too. An old checkpoint of a finished run is brought back into the folder, by a move or as a copy.
A job that saves another file finds the folder full. No commit has missed that checkpoint, so the job must leave it alone."""
from trap import *

load, folder = whole(MiB), Folder()
archive = Folder().dir


def restore(file, number, how):
    saves(folder, load, file, *range(1, number + 1))
    shutil.copytree(folder.dir / f"{file}.sheaf/{number}", archive / file)
    saves(folder, load, file, *range(number + 1, 6))
    require(kept(folder, file) == [4, 5], "the checkpoint has not expired")
    how(archive / file, folder.dir / f"{file}.sheaf/{number}")


restore("moved", 1, os.rename)
restore("copied", 3, shutil.copytree)
# Only its time of birth tells this one from a checkpoint whose expiry was missed.
has_births = run("stat", "--format=%W", folder.dir).strip() not in ("0", "?")
full = Trap(folder).on("write */save-*/+([0-9a-f])-+([0-9])-+([0-9])-+([0-9])", "fail", errno.ENOSPC, span=ALWAYS)
require(save(folder, load, "other", 1, **full.env).status == NO_SPACE, "the job did not find the folder full")
moved, copied = kept(folder, "moved"), kept(folder, "copied")
verdict(moved == [1, 4, 5] and (copied == [3, 4, 5] or not has_births), f"of [1, 4, 5] there are {moved}, and of [3, 4, 5] there are {copied}")
