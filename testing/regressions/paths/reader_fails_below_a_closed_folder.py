#!/usr/bin/python3
"""Promise 13. A job's user may not search the folder above its working one, as after `sudo -u`. It reads a file by a
relative path, and then deletes it at a close. It needs root, to play another user."""
from rig import *

above = folder()
where = above / "run"
where.mkdir()
(where / "rst").write_bytes(b"o" * 8)
give(where, 0o755), give(where / "rst", 0o644), give(above, 0o700, user=0)
steps = "open,0,world,r,rst get,0,0,8 close,0 open,0,world,rd,rst close,0"
job = Mpi("mpich", 1, where, [*as_user(OWNER), program("mpich", "steps.c"), *steps.split()], LD_PRELOAD=copy_of_layer()).wait()
is_right = job.is_clean and job.outcomes("get") == ["=o8"] and runs(where / "rst") == "no file"
verdict(is_right, f"{job}, read {job.outcomes('get')}, and left {runs(where / 'rst')}")
