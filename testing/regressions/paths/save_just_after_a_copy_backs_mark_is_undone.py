#!/usr/bin/python3
"""Of two jobs that write one file, the first to close wins. The file system has no locks. A job with two handles on a file closes one, and is
held just after its copy back has removed its mark. Another job saves by the other name. The first job's second close must not undo that."""
from rig import *

NO_LOCKS = shim(HERE / "no_locks.c")

where, gate = folder(rst=b"o" * 16), folder() / "gate"
os.link(where / "rst", where / "latest")
first = Mpi("mpich", 1, where, "open,0,world,w,rst open,1,world,w,rst put,0,a,0,16 close,0 put,1,c,0,4 close,1",
            preload=[shim(HERE / "hold_unmarked.c"), NO_LOCKS], GATE=gate)
reaches(gate)
require(Mpi("mpich", 1, where, "open,0,world,w,latest put,0,b,0,16 close,0", preload=[NO_LOCKS]).wait(100).is_clean, "the other job failed")
gate.touch()
closed, found = first.wait(100).outcomes("close"), runs(where / "latest")
verdict(found == "b16", f"the first job's closes gave {closed}, and the other name has {found}")
