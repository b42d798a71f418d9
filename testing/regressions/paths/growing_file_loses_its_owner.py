#!/usr/bin/python3
"""Promises 50 and 54. A file grows from 4 KiB to 6 MiB on a disk of 10 MiB, which has room for both versions. If it is another user's, it must
keep its owner. If it has a second hard link, the save must reach both names. The control has a disk of 20 MiB. It needs root."""
from rig import *


def save(size, owner, names):
    disk = small_disk(size)
    (disk / "rst").write_bytes(b"o" * 4096)
    give(disk, 0o2775), give(disk / "rst", 0o660, owner)
    for name in names[1:]:
        os.link(disk / "rst", disk / name)
    job = Mpi("mpich", 2, disk, f"open,0,world,w,rst write,0,a,0,{3 * MiB} close,0", before=as_user(MEMBER), LD_PRELOAD=copy_of_layer()).wait()
    found = [(runs(disk / name), (disk / name).stat().st_uid) for name in names]
    return None if job.is_clean and found == [(f"a{6 * MiB}", owner)] * len(names) else f"{job}, and owner {owner}'s file is {found}"


CASES = [(OWNER, ["rst"]), (MEMBER, ["rst", "latest"])]
require(not any(save("20m", *case) for case in CASES), "a control went wrong")
found = [save("10m", *case) for case in CASES]
verdict(not any(found), found)
