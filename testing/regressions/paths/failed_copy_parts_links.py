#!/usr/bin/python3
"""Promise 13. A file has a second hard link. The folder's sync fails as its copy is made, briefly or for good. The job has it open
for reading too, or has not. A lasting fault must fail the write and leave the file, and a brief one must be outlasted.
Nothing has crashed. The two names must be one file, and the next save must reach both."""
from rig import *

wrong = []
for reader, span in itertools.product(["open,1,world,r,rst", ""], [3, 1000]):
    top, counter = folder(), folder(count=bytes(8))
    where = folder(rst=b"o" * 4096).rename(top / "run")
    os.link(where / "rst", where / "latest")
    job = Mpi("mpich", 1, where, f"{reader} open,0,world,w,rst put,0,x,0,8 close,0", preload=[shim(KIT / "fs_shim.c")], SHIM_PREFIX=top,
              SHIM_COUNT=counter / "count", SHIM_MATCH="fsync /run", SHIM_AT=0, SHIM_SPAN=span).wait()
    first = job.outcomes("put"), runs(where / "rst")
    if first != ((["ok"], "x8o4088") if span == 3 else (["ERR_IO"], "o4096")):
        wrong.append((reader, span, first))
    is_one = (where / "rst").samefile(where / "latest")
    job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,a,0,8 close,0").wait()
    found = (is_one, job.is_clean, runs(where / "rst"), runs(where / "latest"))
    if found != (True, True, "a8o4088", "a8o4088"):
        wrong.append((reader, span, found))
verdict(not wrong, f"(one file, saved again, the file, its other name): {wrong or 'as they should be'}")
