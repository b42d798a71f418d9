#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. The folder has mode 2770 and a team's group, and lies in a sticky directory of root's, such as /tmp.
A stranger makes a few directories beside it. The owner's job runs in a user namespace that maps only himself, where the stranger looks like
`nobody` and the team like `nogroup`. His save must succeed. In the controls there is no namespace, or no stranger."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o022)
TEAM, load, scratch = 47100, whole(MiB), directory("scratch", 0, 0o1777)
USER = ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", f"--groups={TEAM}"]
CONTAINER = ["unshare", "--user", "--map-current-user"]
if attempt(*USER, *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)


def turn_of(file):
    """Where earlier versions looked for the turn of a store above."""
    return f".sheaf/files/{digest_of(file)}/turn/0000000000000abc-1.0000000000000001"


def owners_save(name, prefix, has_stranger=True):
    folder = Folder(directory(f"scratch/{name}", OWNER, 0o700))
    os.chown(folder.dir, OWNER, TEAM)
    folder.dir.chmod(0o2770)
    if has_stranger:
        run(*as_user(STRANGER), "mkdir", "-p", scratch / turn_of(f"{name}/sea"))
    with Job(folder, 2, wrap=lambda rank: USER + prefix) as job:
        return job.save(load, "sea", 1)


require(owners_save("alone", CONTAINER, False).status == OK and owners_save("plain", []).status == OK, "a control failed")
saved = owners_save("run", CONTAINER)
verdict(saved.status == OK, f"the owner's save gives {name(saved.status)} after {saved.seconds} s: {saved.error}")
