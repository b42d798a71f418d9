#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. A group may write the owner's folder, which passes on its group and has no .sheaf, as after a
restore. A colleague with umask 022 only reads a checkpoint, in a user namespace. The owner must still be able to save. In the control the
colleague has no such namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

COLLEAGUE, TEAM = 47003, 47100
CONTAINER = ["unshare", "--user", "--map-current-user"]
if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
os.umask(0o022)
load = small_load()


def member(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}"]


def owners_save(prefix):
    folder = Folder(directory(uuid.uuid4().hex[:6], OWNER, 0o755))
    os.chown(folder.dir, OWNER, TEAM), folder.dir.chmod(0o2775)
    require(save(folder, load, "sea", 1, wrap=lambda rank: member(OWNER)).status == OK, "the first save failed")
    shutil.rmtree(folder.dir / ".sheaf")
    require(restart(folder, load, "sea", wrap=lambda rank: prefix).status == OK, "the colleague's restart failed")
    with Job(folder, 2, wrap=lambda rank: member(OWNER)) as job:
        outcome = job.save(load, "sea", 2) if job.joined.status == OK else job.joined
        job.leave()
    may_delete = attempt(*member(OWNER), "rm", "-rf", folder.dir / ".sheaf").returncode == 0
    return outcome.status == OK, f"the owner's job gets {name(outcome.status)}, and he {'can' if may_delete else 'cannot'} delete .sheaf. {outcome.error}"


require(owners_save(member(COLLEAGUE))[0], "the control failed")
verdict(*owners_save(member(COLLEAGUE) + CONTAINER))
