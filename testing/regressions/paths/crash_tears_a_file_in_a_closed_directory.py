#!/usr/bin/python3
"""Promise 48: until a close, the previous file stays whole. A user may write a file but not its directory, so nothing can be kept
beside it. The job, which dies half way, must be told, and the restart must not read a mix. In the control the directory can be written."""
from rig import OWNER, Mpi, as_user, copy_of_layer, folder, give, require, verdict

user = {"before": as_user(OWNER), "LD_PRELOAD": copy_of_layer()}


def restart_after_a_crash(mode):
    where = folder(rst=b"o" * 16)
    give(where / "rst", 0o644)
    give(where, mode)
    job = Mpi("mpich", 2, where, "open,0,world,w,rst write,0,a,0,4 sync,0 barrier crash", **user).wait(100)
    require(not job.hung and job.outcomes("open"), f"the save: {job}")
    if mode == 0o555 and (job.outcomes("open") != ["ERR_ACCESS"] * 2 or "take the file out of SHEAF_PATHS" not in job.err):
        verdict(False, f"the save's open gave {job.outcomes('open')}, and said {job.notices}")
    restart = Mpi("mpich", 1, where, "open,0,world,r,rst get,0,0,16", **user).wait(100)
    require(restart.outcomes("open"), f"the restart: {restart}")
    return restart.outcomes("get")[0] if restart.outcomes("open") == ["ok"] else "refused"


require(restart_after_a_crash(0o755) == "=o16", "the control failed")
found = restart_after_a_crash(0o555)
verdict(found in ("=o16", "refused"), f"the file was o16, and the restart's read is {found}")
