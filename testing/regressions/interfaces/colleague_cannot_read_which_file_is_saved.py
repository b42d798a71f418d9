#!/usr/bin/python3
"""Promise 79. A job dies in its file's turn. A colleague must be able to end that save and make his own, whether the file's directory
lets him in by its group or by a list. Neither he nor a stranger may find the file's name in .sheaf."""
import os
import struct
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import OK, Folder, Hung, Job, MiB, Trap, name, require, verdict, whole  # noqa: E402
from common import OWNER, STRANGER, as_user, attempt, directory, run  # noqa: E402

os.umask(0)
COLLEAGUE, TEAM = 47003, 47100


def member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"]


def after_a_death(way):
    folder = Folder(directory(way, OWNER, 0o777))
    closed = directory(f"{way}/team", OWNER, 0o700)
    if way == "group":
        os.chown(closed, OWNER, TEAM)
        closed.chmod(0o770)
    else:
        # As `setfacl -m u:COLLEAGUE:rwx` does.
        entries = [(1, 7, -1), (2, 7, COLLEAGUE), (4, 0, -1), (16, 7, -1), (32, 0, -1)]
        os.setxattr(closed, "system.posix_acl_access", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    trap = Trap(folder).on("rename * -> team/sea.sheaf/1", "kill")
    run("chmod", "-R", "a+rwX", trap.dir)
    with Job(folder, 1, 1, wrap=lambda rank: member(OWNER), **trap.env) as job, suppress(Hung):
        job.save(whole(MiB, 1), "team/sea", 1)

    def finds_name(user):
        return bool(attempt(*user, "grep", "-rl", "team/sea", folder.dir / ".sheaf").stdout)

    require(trap.hits() and finds_name(member(OWNER)), "the job did not die in its turn")
    readers = finds_name(member(COLLEAGUE)), finds_name(as_user(STRANGER))
    with Job(folder, 1, 1, wrap=lambda rank: member(COLLEAGUE)) as job:
        status = job.save(whole(MiB, 1), "team/sea", 2).status
    return *readers, name(status)


found = {way: after_a_death(way) for way in ("group", "list")}
verdict(set(found.values()) == {(False, False, name(OK))}, f"whether the colleague and the stranger read the name, and his save: {found}")
