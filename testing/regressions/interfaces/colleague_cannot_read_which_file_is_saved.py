#!/usr/bin/python3
"""Promise 79. A colleague who ends a dead save may need the record that names its file. So he must be able to read that, whether the file's
directory lets him in by its group or by a list. A stranger must not."""
import struct
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

os.umask(0o022)
COLLEAGUE, TEAM = 47003, 47100


def member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"]


def who_reads(way):
    folder = Folder(directory(way, OWNER, 0o755))
    closed = directory(f"{way}/team", OWNER, 0o700)
    if way == "group":
        os.chown(closed, OWNER, TEAM)
        closed.chmod(0o770)
    else:
        # As `setfacl -m u:COLLEAGUE:rwx` does.
        entries = [(1, 7, -1), (2, 7, COLLEAGUE), (4, 0, -1), (16, 7, -1), (32, 0, -1)]
        os.setxattr(closed, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    with Job(folder, wrap=lambda rank: member(OWNER)) as job:
        require(job.save(small_load(), "team/sea", 1).status == OK, "the save failed")
        finds = lambda user: bool(attempt(*user, "grep", "-rl", "team/sea", folder.dir / ".sheaf/runs").stdout)
        return finds(member(COLLEAGUE)), finds(as_user(STRANGER))


found = {way: who_reads(way) for way in ("group", "list")}
verdict(set(found.values()) == {(True, False)}, f"whether the colleague and the stranger read the name: {found}")
