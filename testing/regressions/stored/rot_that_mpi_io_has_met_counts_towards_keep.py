#!/usr/bin/python3
"""Promise 41. As `folder/rotten_checkpoint_counts_towards_keep`, but it is a collective read of MPI-IO that meets the rot."""
from steps import *

sys.path.insert(0, str(HERE.parent / "folder"))
from rot import kept, rot

SAVE = ["open a world new sheaf:f", f"write_all a 0+ {MiB} o", "close a"]
left = {}
for mode in ("read", "old"):
    folder = Folder(SHEAF_KEEP="2")
    take(folder, SAVE), take(folder, SAVE)
    rot(folder, "f", 2)
    with Steps(folder, [f"open a world {mode} sheaf:f", f"read_all a 0+ {MiB} => read", "close a"]) as job:
        job.finish()
    require(any(job.of("read")), "the read met no damage")
    require(kept(folder, "f") == [1, 2], "the reader has saved")
    take(folder, SAVE[:1] + ["resize a 0"] + SAVE[1:])
    left[mode] = kept(folder, "f")
verdict(all(found == [1, 2, 3] for found in left.values()), f"after save 3 the file has {left}")
