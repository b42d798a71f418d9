#!/usr/bin/python3
"""Promise 24. A save has committed, and is within the rename that replaces its flat file. Another job finishes that for it.
On ceph-fuse, which has no exchange, the first job's node then never answers a lookup of the file."""
from trap import *

folder, load, lost = Folder(SHEAF_FORMAT="flat"), whole(MiB, 1), LostRenames()
saves(folder, whole(MiB), "f", 1)
pause = Trap(folder).on("rename* -> f", "hold").on("exchange*", "fail", errno.EINVAL, span=ALWAYS)
env = pause.env | lost.env | {"LD_PRELOAD": f"{lost.shim}:{pause.env['LD_PRELOAD']}"}
with Job(folder, 1, 1, **env) as job:
    job.call("load", load)
    job.call("fill", 2)
    job.start("write", "f", 2)
    require(eventually(lambda: any(hit.startswith("rename") for hit in pause.hits()), 30), "the rename was not held")
    saves(folder, whole(MiB), "f", 3)
    pause.go()
    job.finish()
    job.save(load, "f", 4)
verdict(not lost.looked_up(), f"the overtaken job looked up {lost.looked_up()}")
