#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. docs/folder.md: "To let a group save to one folder, give it a default access control
list". The folder is shared so, and closed to everybody else. Its owner saves, a colleague saves, and the owner must still restart and save."""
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


def job_of(uid, folder):
    """Each user has a group of his own, and is in the team."""
    return Job(folder, 2, wrap=lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"])


def trouble(format, mode):
    folder = Folder(directory(f"{format}-{mode:o}", OWNER, mode), SHEAF_FORMAT=format)
    # As `setfacl -m g:TEAM:rwx,d:g:TEAM:rwx` does.
    entries = [(0x01, 7, -1), (0x04, 5, -1), (0x08, 7, TEAM), (0x10, 7, -1), (0x20, mode & 7, -1)]
    for kind in "access", "default":
        os.setxattr(folder.dir, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    for number, uid in (1, OWNER), (2, COLLEAGUE):
        with job_of(uid, folder) as job:
            saved = job.save(load, "sea", number)
            require(saved.status == OK, f"save {number}: {saved.error}")
            job.leave()
    with job_of(OWNER, folder) as job:
        outcomes = {"restart": job.read(load, "sea"), "save": job.save(load, "sea", 3)}
        job.leave()
    return [f"{format}: the {what} gives {NAMES[got.status]}" for what, got in outcomes.items() if got.status != OK or got.wrong]


require(not trouble("segments", 0o755), "the control, a folder that everybody may read, failed")
failed = trouble("segments", 0o750) + trouble("flat", 0o750)
verdict(not failed, f"after a colleague's save, the owner's calls: {failed or 'work'}")
