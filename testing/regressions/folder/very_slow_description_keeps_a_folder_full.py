#!/usr/bin/python3
"""Rows 46 and 135. The description of checkpoint 1 always takes 5 s, which no commit waits for, and each job saves only once. The folder
has room for `keep` and one more. The search for room must wait for that answer, and let the checkpoint expire."""
from trap import Folder, HERE, MiB, kept, mounted, name, save, saves, shim, verdict, whole

slow = dict(LD_PRELOAD=str(shim(HERE / "slow_reads.c")), SLOW_FILES="*/f.sheaf/1/description", SLOW_MS="5000")
with mounted("-t", "tmpfs", "-o", "size=124m", "tmpfs") as disk:
    folder, load = Folder(disk), whole(32 * MiB)
    saves(folder, load, "f", 1, 2)
    statuses = [name(save(folder, load, "f", number, **slow).status) for number in (3, 4)]
    left = kept(folder, "f")
    verdict((statuses, left) == (["OK", "OK"], [3, 4]), f"the saves give {statuses}, and leave the checkpoints {left}")
