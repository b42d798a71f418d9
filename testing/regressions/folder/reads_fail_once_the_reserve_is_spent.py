#!/usr/bin/python3
"""Promise 33: when the folder is full, reads work. Another program takes whatever room is made, until the reserve is spent.
A job of two ranks must go on reading, and so must a new one through MPI-IO."""
from full import *

sys.path.insert(0, str(HERE.parent / "stored"))
from steps import take

READ = ["open a world read sheaf:f", "read_all a 0+ 4096", "close a"]
with long_full("segments") as folder:
    wrong = [f"the running job: {name(folder.refused_read.status)}"] if folder.refused_read else []
    wrong += take(folder, READ).failures()[:1]
    (folder.dir / "filler").unlink()
    require(not take(folder, READ).failures(), "the control, with room, failed")
verdict(not wrong, "; ".join(wrong) or "both read")
