#!/usr/bin/python3
"""Promises 12 and 13: when a close succeeds, what was written through its handle is synced and has the file's name. Two handles write a
new file. In the first close the folder's sync fails, and the rename that takes the name back is made, but reports an error, as on NFS.
That close fails. The second must fail too, or leave the file. In the control the rename reports no error."""
from rig import *


def save(flavour, verbs):
    def once(at):
        top, counter = folder(), folder(count=bytes(8))
        where = folder().rename(top / "run")
        job = Mpi(flavour, 1, where, "open,0,world,wc,rst open,1,self,wc,rst put,0,a,0,8 put,1,b,8,8 close,0 close,1",
                  preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=top, SHIM_COUNT=counter / "count", SHIM_LOG=counter / "log",
                  SHIM_VERBS=verbs, SHIM_DONE=1, SHIM_AT=at, SHIM_SPAN=6).wait()
        kept = [runs(path) for path in where.glob("*/*") if path.is_file()]
        return (job.outcomes("close"), runs(where / "rst"), kept), (counter / "log").read_text().splitlines()

    return once(max(at for at, call in enumerate(once(-1)[1]) if call == "fsync /run"))[0]


def holds(closes, content, _):
    return closes[1] != "ok" or content == "a8b8"


control = save("mpich", ",fsync,")
require(holds(*control), f"the control gave {control}")
found = {flavour: save(flavour, ",fsync,rename,") for flavour in FLAVOURS}
verdict(all(holds(*it) for it in found.values()), f"(the closes, the file, the drafts that are left): {found}")
