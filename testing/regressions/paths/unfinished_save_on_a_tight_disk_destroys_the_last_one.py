#!/usr/bin/python3
"""Promises 90 and 144. A language closes a half-written file after an exception, and the job then dies. The version that the close replaced
is the last whole save. It must be left, since nobody needs its room, although less than twice as much is free."""
from in_place import old_versions
from rig import MiB, Mpi, require, small_disk, verdict

where = small_disk("10m")
(where / "rst").write_bytes(b"o" * 4 * MiB)
job = Mpi("mpich", 2, where, f"open,0,world,w,rst resize,0,0 write,0,a,0,{MiB} close,0 barrier crash").wait(100)
require(not job.hung and job.outcomes("close") == ["ok"] * 2, f"the save: {job}")
left = old_versions(where, "replaced")
verdict(left == [f"o{4 * MiB}"], f"the replaced versions are {left}")
