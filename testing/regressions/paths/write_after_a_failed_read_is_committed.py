#!/usr/bin/python3
"""Promise 12, and docs/paths.md: "A draft that lacks a write is never committed." To write pieces with gaps, MPICH first reads the gaps.
That read fails under MPI_File_iwrite_all. The close must fail, or the file be right. A failed read of the program's own must cost nothing."""
from rig import *

OLD, NEW = b"o" * 16384, (b"a" * 64 + b"o" * 64) * 128
unreadable = [shim(HERE / "unreadable.c")]
wrong = []
where = folder(rst=OLD)
job = Mpi("mpich", 2, where, [program("mpich", "write_with_gaps.c")], preload=unreadable).wait(120)
require("tripped" in job.err and len(job.outcomes("close")) == 2, f"no read failed, or {job}")
if (where / "rst").read_bytes() != (NEW if "ok" in job.outcomes("close") else OLD):
    wrong.append(f"the close gave {job.outcomes('close')}, and the file is {runs(where / 'rst')[:24]}")

where = folder(rst=b"o" * 16)
job = Mpi("mpich", 1, where, "open,0,world,w,rst put,0,a,0,8 get,0,0,8 close,0", preload=unreadable).wait(120)
require(job.outcomes("get") == ["ERR_IO"], f"the program's own read gave {job.outcomes('get')}")
if job.outcomes("close") != ["ok"] or runs(where / "rst") != "a8o8":
    wrong.append(f"after the program's own read: {job}")
verdict(not wrong, "; ".join(wrong) or "no draft that lacked a write was committed")
