#!/usr/bin/python3
"""Promise 79, as in two_groups_lock_the_owner_out.py. Here the colleague's job dies just after its commit, and the owner must still restart and save.
In the control both directories have one group."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o002)
COLLEAGUE, TEAM, PROJECT, FILE, load = 47003, 47100, 47101, "project/run/sea", whole(MiB, 1)


def job_of(uid, folder, **env):
    return Job(folder, 1, 1, wrap=lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM},{PROJECT}"], **env)


def owners_save(outer_group):
    top = f"top-{outer_group}"
    for path, uid, gid, mode in (top, 0, PROJECT, 0o2775), (f"{top}/project", 0, outer_group, 0o2770), (f"{top}/project/run", OWNER, TEAM, 0o2770):
        made = directory(path, uid, mode)
        os.chown(made, uid, gid)
        made.chmod(mode)
    folder = Folder(made.parents[1])
    trap = Trap(folder).on(f"rename * -> {FILE}.sheaf/1", "killafter")
    run("chmod", "-R", "a+rwX", trap.dir)
    with job_of(COLLEAGUE, folder, **trap.env) as job, suppress(Hung):
        job.save(load, FILE, 1)
    require(trap.hits(), "the colleague's job did not die")
    with job_of(OWNER, folder) as job:
        return job.save(load, FILE, 2)


require(owners_save(TEAM).status == OK, "the control failed")
saved = owners_save(PROJECT)
verdict(saved.status == OK, f"the owner's save gives {name(saved.status)}: {saved.error}")
