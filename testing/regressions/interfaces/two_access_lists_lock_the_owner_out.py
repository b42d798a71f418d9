#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. The directory `run` of a store is shared as docs/folder.md says, by a default access control
list, which differs a little from its own list. The owner saves `run/sea`, a colleague saves it, and the owner must still restart and save.
In the control the store is `run` itself."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

COLLEAGUE, TEAM = 47003, 47100
require_root("play other users")
os.umask(0o022)
load = small_load()
SHARED = [(0x01, 7, -1), (0x04, 7, -1), (0x08, 7, TEAM), (0x10, 7, -1)]
# The mode of `run`, its own list and its default list.
CASES = {
    "open to all but one user": (0o2775, [(0x01, 7, -1), (0x02, 0, STRANGER), (0x04, 7, -1), (0x10, 7, -1), (0x20, 5, -1)],
                                 [*SHARED, (0x02, 0, STRANGER), (0x20, 5, -1)]),
    "closed to others": (0o770, None, [*SHARED, (0x20, 0, -1)]),
}


def set_list(path, kind, entries):
    os.setxattr(path, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in sorted(entries)))


def job_of(uid, folder):
    return Job(folder, 2, wrap=lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"])


def trouble(case, is_below):
    mode, own, default = CASES[case]
    top = directory(new_name(), OWNER, 0o755)
    shared = directory(f"{top.name}/run", OWNER, mode)
    os.chown(shared, OWNER, TEAM)
    shared.chmod(mode)
    for kind in "access", "default":
        set_list(top, kind, [*SHARED, (0x20, 5, -1)])
    if own:
        set_list(shared, "access", own)
    set_list(shared, "default", default)
    folder, file = (Folder(top), "run/sea") if is_below else (Folder(shared), "sea")
    for number, uid in (1, OWNER), (2, COLLEAGUE):
        with job_of(uid, folder) as job:
            saved = job.save(load, file, number)
            require(saved.status == OK, f"save {number}: {saved.error}")
            job.leave()
    with job_of(OWNER, folder) as job:
        outcomes = {"restart": job.read(load, file), "save": job.save(load, file, 3)}
        job.leave()
    return [f"{case}: the {what} gives {NAMES[got.status]}" for what, got in outcomes.items() if got.status != OK or got.wrong]


require(not trouble("open to all but one user", False), "the control failed")
failed = [it for case in CASES for it in trouble(case, True)]
verdict(not failed, f"after a colleague's save, the owner's calls: {failed or 'work'}")
