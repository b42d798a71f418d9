#!/usr/bin/python3
"""Row 27: two ranks hold a collective write, and meet a third in a barrier while one of them briefly has no memory for a thread.
No byte is lost by that, so the close must commit the write. In the control that rank has memory."""
from steps import Folder, exported, require, take, verdict

EACH = 400_000


def committed(lack):
    folder = Folder()
    writing = ["0,1: open f pair new sheaf:f", f"0,1: write_all f 0+ {EACH} a"]
    steps = [*writing, *lack, "meet", "barrier world", "meet", "1: loosen", "0,1: close f"]
    take(folder, steps, ranks=3, mpi="mpich", SHEAF_EVERY_RANK=1)
    return exported(folder, "f")


require(committed([]) == f"a*{2 * EACH}", "the control went wrong")
found = committed(["1: tighten"])
verdict(found == f"a*{2 * EACH}", f"the close has committed {found or 'nothing'}")
