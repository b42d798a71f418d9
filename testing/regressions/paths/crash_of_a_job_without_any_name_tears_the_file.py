#!/usr/bin/python3
"""Promise 48: until a close, the previous file stays whole. A job has no name service, and containers hide from its ranks the launcher's
process, which alone names the launch. One rank rewrites a file, and the job dies half way. The restart must not read a mix.
The control has no containers."""
from rig import HERE, Mpi, folder, program, require, require_root, shim, verdict

require_root("give a rank its own process ids")
# The first process of a container ignores its own SIGKILL, so that is a shell.
CONTAINER = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", '"$@"; exit', "sh"]
STEPS = "0/open,0,self,w,rst 0/put,0,a,0,8 0/sync,0 barrier crash"
NAMELESS = [shim(HERE.parent / "stored/without_a_name_service.c")]


def restart_after_a_crash(container):
    where = folder(rst=b"o" * 16)
    command = [*container, program("mpich", "steps.c"), *STEPS.split()]
    job = Mpi("mpich", 2, where, command, preload=NAMELESS, UCX_TLS="self,sysv").wait(100)
    require(not job.hung and job.outcomes("open"), f"the save: {job} {job.err[-300:]}")
    restart = Mpi("mpich", 1, where, "open,0,world,r,rst get,0,0,16").wait(100)
    require(restart.outcomes("open"), f"the restart: {restart}")
    return restart.outcomes("get")[0] if restart.outcomes("open") == ["ok"] else "refused"


require(restart_after_a_crash([]) in ("=o16", "refused"), "the control failed")
found = restart_after_a_crash(CONTAINER)
verdict(found in ("=o16", "refused"), f"the file was o16, and the restart's read is {found}")
