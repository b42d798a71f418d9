#!/usr/bin/python3
"""As flat_file_put_there_during_the_rename_is_destroyed.py, on a file system that cannot exchange two names, such as NFS, CephFS or Lustre."""
from last_moment import *

folder = folder_with(1)
trap = Trap(folder).on("exchange *", "fail", errno.EINVAL, span=ALWAYS).on("rename * -> f", "hold")
# The refusal of the exchange is a hit too.
trap.wait = lambda: require(eventually(lambda: any(hit.startswith("rename") for hit in trap.hits()), 30), "the trap was not reached")
is_kept = survives(trap, folder, lambda: save(folder, LOAD, "f", 2, **trap.env))
verdict(is_kept, f"the person's file {'is still there' if is_kept else 'is nowhere'}")
