#!/usr/bin/python3
"""Of two jobs that write one file, the first to close wins. A job saves a file with two names, and the file system fails five of its writes to `.copy`.
In the pause that follows, another job saves the whole file by its other name. That job must be refused. If there are no locks, its bytes must stay,
and the first close must report the conflict. In the control nobody saves in the pause."""
from rig import *

SIZE = 2 * MiB


def outcome(has_rival, *locks):
    where, counter, gate = folder(rst=b"o" * SIZE), folder(count=bytes(8)), folder() / "gate"
    os.link(where / "rst", where / "latest")
    first = Mpi("mpich", 1, where, f"open,0,world,w,rst put,0,a,0,{SIZE} close,0", preload=[shim(KIT / "fs_shim.c"), shim(HERE / "long_pause.c"), *locks],
                GATE=gate, SHIM_PREFIX=where, SHIM_COUNT=counter / "count", SHIM_MATCH="write *.copy", SHIM_AT=1, SHIM_SPAN=5)
    reaches(gate)
    rival = Mpi("mpich", 1, where, f"open,0,world,w,latest put,0,b,0,{SIZE} close,0", preload=locks).wait(100).outcomes("close") if has_rival else []
    gate.touch()
    return first.wait(100).outcomes("close") + rival, runs(where / "rst"), runs(where / "latest")


require(outcome(False) == (["ok"], f"a{SIZE}", f"a{SIZE}"), "the control went wrong")
found = [outcome(True), outcome(True, shim(HERE / "no_locks.c"))]
wanted = [(["ok", "ERR_FILE_IN_USE"], f"a{SIZE}", f"a{SIZE}"), (["ERR_FILE_IN_USE", "ok"], f"a{SIZE}", f"b{SIZE}")]
verdict(found == wanted, f"the closes and the two names, with locks and without: {found}")
