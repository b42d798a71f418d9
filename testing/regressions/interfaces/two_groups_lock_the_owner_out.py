#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. In a store, `project` is root's and open to one group, and `project/run` is the owner's and
open to a smaller group. The owner and a colleague are in both, and use umask 002. Each saves `project/run/sea`, and the owner must still
restart and save. In the control both directories have one group."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

COLLEAGUE, TEAM, PROJECT = 47003, 47100, 47101
require_root("play other users")
os.umask(0o002)
load = small_load()
FILE = "project/run/sea"


def shared(name, uid, gid, mode):
    path = directory(name, uid, mode)
    os.chown(path, uid, gid)
    path.chmod(mode)
    return path


def job_of(uid, folder):
    return Job(folder, 2, wrap=lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM},{PROJECT}"])


def trouble(group, by_list=False):
    top = shared(new_name(), 0, PROJECT, 0o2775)
    project = shared(f"{top.name}/project", 0, 0 if by_list else group, 0o2770)
    shared(f"{top.name}/project/run", OWNER, TEAM, 0o2770)
    if by_list:
        entries = [(0x01, 7, -1), (0x04, 7, -1), (0x08, 7, group), (0x10, 7, -1), (0x20, 0, -1)]
        os.setxattr(project, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in entries))
    folder = Folder(top)
    for number, uid in (1, OWNER), (2, COLLEAGUE):
        with job_of(uid, folder) as job:
            saved = job.save(load, FILE, number)
            if saved.status != OK:
                return [f"save {number} gives {NAMES[saved.status]}: {saved.error}"]
            job.leave()
    with job_of(OWNER, folder) as job:
        outcomes = {"restart": job.read(load, FILE), "save": job.save(load, FILE, 3)}
        job.leave()
    return [f"the owner's {what} gives {NAMES[got.status]}" for what, got in outcomes.items() if got.status != OK or got.wrong]


require(not trouble(TEAM), "the control failed")
found = {"by modes": trouble(PROJECT), "by a list": trouble(PROJECT, True)}
verdict(not any(found.values()), found)
