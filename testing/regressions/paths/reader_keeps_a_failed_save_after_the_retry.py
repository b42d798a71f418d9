#!/usr/bin/python3
"""Promise 50: a program that is right under its own MPI is right under Sheaf. A job has a file open for reading, or by a descriptor.
One sync fails a save, and the job saves again. The reader must then see that save, and what the descriptor writes must be in the file.
What a descriptor writes between the two saves must be there too. The file is written in place, so all is as without the layer.
In the control nothing fails."""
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
    if found != [["=b8a2o6"], "b8a2o2c4"]:
        verdict(False, f"with {ranks} ranks, what the reader gets, and the file after the descriptor's write: {found}")

between = after_a_failed_sync(2, f"1/fopen,1,rst {FIRST} 1/fput,1,c,16,4 barrier {SECOND} 1/fclose,1")
found = [runs(between.where / "rst"), listing(between.where, marks=True)]
verdict(found == ["b8a2o6c4", ["rst"]], f"after a write between the saves, the file and its folder: {found}")
