#!/usr/bin/python3
"""Two jobs save one file by its two names. Both commit before either copies back, and the first is held in that copy while the second
ends its close. Each name must have the save that was made by it. A lock of a program's own on the whole file must stop no save."""
import fcntl

from rig import *

where, gates = folder(rst=b"o" * 16), folder()
os.link(where / "rst", where / "latest")


def save(name, letter, held):
    return Mpi("mpich", 1, where, f"open,0,world,w,{name} put,0,{letter},0,16 pause,{gates}/{letter} close,0", preload=[shim(HERE / "trip.c")], TRIP=held)


with open(where / "latest", "r+b") as own:
    fcntl.lockf(own, fcntl.LOCK_EX)
    job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,p,0,16 close,0").wait(200)
    require(job.is_clean and runs(where / "latest") == "p16", f"beside a program's lock: {job}")

inode = os.open(where / "rst", os.O_RDONLY)
before = os.stat(inode)
second = save("latest", "b", f"open 0 {gates}/commit *.copy")
first = save("rst", "a", f"write 0 {gates}/copy *.copy")
reaches(gates / "a"), reaches(gates / "b")
(gates / "b").touch()
reaches(gates / "commit")
(gates / "a").touch()
reaches(gates / "copy")
# As if both had looked at the inode before either changed it.
os.utime(inode, ns=(before.st_atime_ns, before.st_mtime_ns))
(gates / "commit").touch()
second.wait(200)
(gates / "copy").touch()
found = first.wait(200).outcomes("close"), second.outcomes("close"), runs(where / "rst"), runs(where / "latest")
verdict(found == (["ok"], ["ok"], "a16", "b16") and second.notices, f"the closes, and the two names: {found}")
