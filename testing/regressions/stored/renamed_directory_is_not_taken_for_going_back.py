#!/usr/bin/python3
"""Row 138. A model moves its restart away between two saves, and its ranks then write the new one in turn. No close fails."""
from steps import Folder, Steps, exported, verdict


def in_turn(letter):
    return [step for rank in (0, 1) for step in
            (f"{rank}: open a self new out/f.rst", f"{rank}: write a {100 * rank + 8} 92 {letter}", f"{rank}: close a", "meet")]


folder = Folder(SHEAF_FILES="*.rst")
(folder.dir / "out").mkdir()
with Steps(folder, [*in_turn("a"), *in_turn("b"), "pause saved", *in_turn("c")], mpi="mpich", cwd=folder.dir) as job:
    job.reach("saved")
    (folder.dir / "out").rename(folder.dir / "old")
    (folder.dir / "out").mkdir()
    job.go("saved")
    failures = job.finish().failures()
found = exported(folder, "out/f.rst")
verdict(not failures and found == "0*8 c*92 0*8 c*92", f"failed calls {failures}, and a restart reads {found}")
