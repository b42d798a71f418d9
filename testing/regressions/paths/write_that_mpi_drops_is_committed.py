#!/usr/bin/python3
"""Promise 12, and docs/paths.md: "A draft that lacks a write is never committed." Open MPI's ROMIO drops a nonblocking write of 2.2 GB,
and reports success. No system call fails, since it makes none. The close must fail, or the file be whole."""
from rig import *

where = small_disk("3g")
(where / "rst").write_bytes(b"good")
job = Mpi("romio", 1, where, [program("romio", "large_write.c")]).wait(300)
require(not job.hung and job.outcomes("close"), f"the job: {job}")
size = (where / "rst").stat().st_size
verdict(size == (2_200_000_000 if job.outcomes("close") == ["ok"] else 4), f"the close gave {job.outcomes('close')}, and the file has {size} of 2200000000 bytes")
