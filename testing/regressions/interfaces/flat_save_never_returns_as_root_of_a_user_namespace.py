#!/usr/bin/python3
"""Promises 22 and 45: every call ends, and a folder that a user may not write gives DENIED. In a sticky folder that a group shares, a colleague
has saved the flat file last, so this user may not replace it. He is root of a user namespace, as in a rootless container, which gives him no
such right. His save must be refused, and commit nothing. In the control he has no such namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

COLLEAGUE, TEAM = 47003, 47100
CONTAINER = ["unshare", "--user", "--map-root-user"]
if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
os.umask(0o002)
load = small_load()


def member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"]


def second_save(prefix):
    folder = Folder(directory(uuid.uuid4().hex[:6], OWNER, 0o755), SHEAF_FORMAT="flat")
    os.chown(folder.dir, OWNER, TEAM), folder.dir.chmod(0o3775)
    require(save(folder, load, "sea", 1, wrap=lambda rank: member(OWNER)).status == OK, "the first save failed")
    try:
        with Job(folder, 2, patience=25, wrap=lambda rank: prefix) as job:
            status = name(job.save(load, "sea", 2).status if job.joined.status == OK else job.joined.status)
    except Hung:
        status = "no answer"
    return status, kept(folder, "sea")


control = second_save(member(COLLEAGUE))
require(control == ("DENIED", [1]), f"the control: {control}")
found = second_save(member(COLLEAGUE) + CONTAINER)
verdict(found == control, f"the save gave {found[0]}, and the checkpoints are {found[1]}")
