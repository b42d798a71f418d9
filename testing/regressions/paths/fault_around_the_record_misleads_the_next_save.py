#!/usr/bin/python3
"""Promises 47 to 49. The file system refuses to store the job's record a few times, at a call that has had its effect already."""
import os

from in_place import move_copy_back
from rig import KIT, Mpi, folder, require, runs, shim, verdict


def job(ranks, steps, sick, verb, skipped, span):
    """The file has a second name. The rank `sick` fails `span` calls of `verb` on the record, after `skipped` of them."""
    where, counter = folder(rst=b"o" * 16), folder(count=bytes(8))
    os.link(where / "rst", where / "latest")
    fault = dict(SHIM_PREFIX=where, SHIM_COUNT=counter / "count", SHIM_MATCH=f"{verb} *.record", SHIM_AT=skipped, SHIM_SPAN=span)
    ended = Mpi("mpich", ranks, where, steps, preload=[shim(KIT / "fs_shim.c")], each={sick: fault}).wait(200)
    require(not ended.hung and int.from_bytes((counter / "count").read_bytes(), "little") > skipped, f"no fault was met: {ended}")
    if "crash" in steps:
        move_copy_back(where)
    return ended, runs(where / "rst"), runs(where / "latest")


found = []
ended, _, other = job(1, "open,0,world,w,rst put,0,a,0,4 delete,rst put,0,b,4,4 close,0", 0, "rename", 2, 6)
if ended.outcomes("close") == ["ok"] and other != "a4b4o8":
    found.append(f"after a deletion, the close succeeded and the other name has {other}")

steps = "open,0,world,w,rst put,0,a,0,4 open,1,world,r,rst close,0 open,2,world,w,rst put,2,b,4,4 close,2 get,1,0,16 close,1"
ended, file, _ = job(1, steps, 0, "rename", 3, 3)
if (ended.outcomes("close"), ended.outcomes("get"), file) != (["ok"] * 3, ["=a4b4o8"], "a4b4o8"):
    found.append(f"beside a reader: {ended}, the file has {file}, and the reader got {ended.outcomes('get')}")

steps = "1/open,0,self,w,rst 1/put,0,a,0,4 1/close,0 barrier"
steps += " open,2,world,w,rst write,2,b,4,2 close,2 open,3,world,w,rst write,3,c,0,8 barrier crash"
ended, file, _ = job(2, steps, 1, "unlink", 0, 6)
if file != "a4b4o8":
    found.append(f"after a fault of rank 1 alone, all saved and died in a further save: {ended}, and the file has {file}")
verdict(not found, "\n".join(found) or "each next call was right")
