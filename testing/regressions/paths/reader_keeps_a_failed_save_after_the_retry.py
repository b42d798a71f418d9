#!/usr/bin/python3
"""Promise 50: a program that is right under its own MPI is right under Sheaf. A job has a file open for reading, or by a descriptor.
One sync fails a save, and the job saves again. The reader must then see that save, and what the descriptor writes must be in the file.
What a descriptor writes between the two saves must not be dropped in silence. In the control nothing fails."""
from rig import *

FIRST = "open,0,world,w,rst 0/put,0,a,0,10 close,0"
SECOND = "open,0,world,w,rst 0/put,0,b,0,8 close,0"


def outcomes(ranks, fails):
    last = ranks - 1
    reader = after_a_failed_sync(ranks, f"{last}/open,1,self,r,rst {FIRST} {SECOND} {last}/get,1,0,16 {last}/close,1", fails)
    writer = after_a_failed_sync(ranks, f"{last}/fopen,1,rst {FIRST} {SECOND} {last}/fput,1,c,12,4 {last}/fclose,1", fails)
    return [reader.job.outcomes("get"), runs(writer.where / "rst")]


require(outcomes(1, False) == [["=b8a2o6"], "b8a2o2c4"], "the control went wrong")
for ranks in 1, 2:
    found = outcomes(ranks, True)
    if found != [["=b8o8"], "b8o4c4"]:
        verdict(False, f"with {ranks} ranks, what the reader gets, and the file after the descriptor's write: {found}")

# The second open is refused, so that the program knows. The failed save stays in sight until the next commit.
between = after_a_failed_sync(2, f"1/fopen,1,rst {FIRST} 1/fput,1,c,16,4 barrier open,0,world,w,rst 0/sh,cp${{IFS}}sheaf-incomplete/rst.*${{IFS}}kept "
                                 f"barrier 1/fput,1,d,12,4 barrier {SECOND} 1/fclose,1")
found = [between.job.outcomes("open"), runs(between.where / "kept"), runs(between.where / "rst")]
verdict(found == [["ok", "ERR_IO", "ok"] * 2, "a10o6c4", "b8o4d4"], f"after a write between the saves, the opens, the draft and the file: {found}")
