#!/usr/bin/python3
"""Of two jobs that write one file, the first to close wins. A job saves a file with two names, and one write of its copy back is slow.
Meanwhile another job saves the whole file by its other name. If that close succeeds, its bytes must stay. The file system grants locks that other nodes do not see."""
from rig import *

LOCAL_LOCKS = shim(HERE / "local_locks.c")

where, gate = folder(rst=b"o" * 16), folder() / "gate"
os.link(where / "rst", where / "latest")
first = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,a,0,16 close,0", preload=[shim(HERE / "trip.c"), LOCAL_LOCKS], TRIP=f"write 0 {gate} *.copy")
reaches(gate)
is_saved = Mpi("mpich", 1, where, "open,0,world,w,latest put,0,b,0,16 close,0", preload=[LOCAL_LOCKS]).wait(100).is_clean
gate.touch()
closed, found = first.wait(100).outcomes("close"), runs(where / "latest")
verdict(not is_saved or found == "b16", f"the later save succeeded: {is_saved}. The earlier close gave {closed}, and the other name has {found}")
