#!/usr/bin/python3
"""As flat_file_put_there_during_the_rename_is_destroyed.py, on a file system that cannot exchange two names, such as NFS, CephFS or Lustre.
Nothing can save a file that comes within the very rename, but the save must be whole. One that comes a step earlier must survive."""
from last_moment import *


def outcome(step):
    """Whether the person's file has survived, whether DIR/f is the new image, and whether that checkpoint is whole."""
    folder = folder_with(1)
    trap = Trap(folder).on("exchange *", "fail", errno.EINVAL, span=ALWAYS).on(step, "hold")
    # The refusal of the exchange is a hit too.
    trap.wait = lambda: require(eventually(lambda: any(not hit.startswith("exchange") for hit in trap.hits()), 30), "the trap was not reached")
    is_kept = survives(trap, folder, lambda: saves(folder, LOAD, "f", 2, **trap.env))
    return is_kept, (folder.dir / "f").read_bytes() == image(2 * MiB, 2), restart(folder, LOAD, "f")[:3] == (OK, 2, 0)


earlier, within = outcome("link * -> */displacing-*"), outcome("rename * -> f")
verdict(earlier == (True, False, True) and within[1:] == (True, True), f"a step earlier: {earlier}; within the rename: {within}")
