#!/usr/bin/python3
"""Under SHEAF_FROM a file's first save inherits from the checkpoint that the job last read there. Rank 1 reads checkpoint 1 by itself.
The other run then saves checkpoint 2, and rank 0 changes 8 bytes by itself. In the control both ranks open the file to change it."""
from steps import *


def case(writers):
    other = Folder()
    save = lambda letter: take(other, ["open a world new sheaf:f", f"write_all a 0+ 1000 {letter}", "close a"])
    save("a")
    own = Folder(SHEAF_FROM=str(other.dir))
    with Steps(own, ["1: open r self read sheaf:f", "1: read r 0 2000", "1: close r", "pause restarted", *writers]) as job:
        job.reach("restarted")
        save("b")
        job.go("restarted"), job.finish()
    require(not job.failures(), f"calls failed: {job.failures()}")
    return exported(own, "f")


require(case(["open a world old sheaf:f", "0: write a 0 8 n", "close a"]) == "n*8 a*1992", "the control went wrong")
found = case(["0: open a self old sheaf:f", "0: write a 0 8 n", "0: close a"])
verdict(found == "n*8 a*1992", f"the job read a*2000, and its checkpoint has {found}")
