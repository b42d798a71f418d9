#!/usr/bin/python3
"""A limit of promise 12. From the sync of the folder in a close on, the file system refuses every sync, link and rename, so the commit
can be neither finished nor undone. The close must fail, and leave either version, whole."""
from rig import *


def save(at):
    top, counter = folder(), folder(count=bytes(8))
    where = folder(rst=b"o" * 4096).rename(top / "run")
    job = Mpi("mpich", 1, where, "open,0,world,w,rst resize,0,0 put,0,a,0,8 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=top,
              SHIM_COUNT=counter / "count", SHIM_LOG=counter / "log", SHIM_VERBS=",fsync,link,rename,", SHIM_AT=at, SHIM_SPAN=10**6).wait()
    return job.outcomes("close"), runs(where / "rst"), (counter / "log").read_text().splitlines()


closed, content, calls = save(-1)
require((closed, content) == (["ok"], "a8"), f"the control gave {closed}, and left {content}")
closed, content, _ = save(max(at for at, call in enumerate(calls) if call == "fsync /run"))
verdict(closed == ["ERR_IO"] and content in ["a8", "o4096"], f"the close gave {closed}, and the file has {content}")
