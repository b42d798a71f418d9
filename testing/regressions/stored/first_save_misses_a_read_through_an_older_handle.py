#!/usr/bin/python3
"""Under SHEAF_FROM a file's first save inherits from the checkpoint that the job last read there. Rank 0 reads checkpoint 1 by itself, and
keeps its handle. Rank 1 reads checkpoint 2 by itself. Rank 0 then reads through its handle again, and changes 8 bytes. Before that the two
read by turns, which must not leave a note for each read."""
from steps import *

BY_TURNS = ["1: read r 0 8", "meet", "0: read e 0 8", "meet"] * 10


def save(letter):
    take(other, ["open a world new sheaf:f", f"write_all a 0+ 1000 {letter}", "close a"])


other = Folder(SHEAF_KEEP="3")
save("a")
own = Folder(SHEAF_FROM=str(other.dir))
with Steps(own, ["0: open e self read sheaf:f", "0: read e 0 2000", "pause first",
                 "1: open r self read sheaf:f", *BY_TURNS, "1: read r 0 2000", "1: close r", "pause second",
                 "0: read e 0 2000", "0: close e", "0: open a self old sheaf:f", "0: write a 0 8 n", "0: close a"]) as job:
    job.reach("first")
    save("b")
    job.go("first"), job.reach("second")
    notes = len(list((own.dir / ".sheaf/reads").iterdir()))
    job.go("second"), job.finish()
require(not job.failures(), f"calls failed: {job.failures()}")
found = exported(own, "f")
verdict(found == "n*8 a*1992" and notes <= 4, f"the job left {notes} notes, last read a*2000, and its checkpoint has {found}")
