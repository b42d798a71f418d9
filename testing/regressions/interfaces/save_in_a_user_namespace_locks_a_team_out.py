#!/usr/bin/python3
"""Promise 79: no other user locks the owner out. A team shares a folder as docs/folder.md advises, by a default access control list, which
lets nobody else in. Nobody changes any file's rights. A colleague saves once from a rootless container, or dies in that commit. The owner
must still be able to restart and to save. In the control the colleague has no container."""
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
load = whole(MiB)


def member(uid, *prefix):
    return lambda rank: ["setpriv", f"--reuid={uid}", f"--regid={uid}", f"--groups={TEAM}", *prefix]


def trouble(format, dies, prefix):
    folder = Folder(directory(uuid.uuid4().hex[:6], OWNER, 0o755), SHEAF_FORMAT=format)
    os.chown(folder.dir, OWNER, TEAM), folder.dir.chmod(0o2770)
    # As `setfacl -d -m g::rwx,o::-` does.
    entries = [(0x01, 7, -1), (0x04, 7, -1), (0x20, 0, -1)]
    if globals().get("NAMES_TEAM"):
        entries[2:2] = [(0x08, 7, TEAM), (0x10, 7, -1)]
    os.setxattr(folder.dir, "system.posix_acl_default", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    require(save(folder, load, "sea", 1, wrap=member(OWNER)).status == OK, "the first save failed")
    if dies:
        trap = Trap(folder).on("rename * -> sea.sheaf/2", "killafter")
        run("chmod", "-R", "a+rwX", trap.dir)
        with Job(folder, 1, 1, wrap=member(COLLEAGUE, *prefix), **trap.env) as job, suppress(Hung):
            job.save(whole(MiB, 1), "sea", 2)
        require(trap.hits(), "the colleague's job did not die")
    else:
        require(save(folder, load, "sea", 2, wrap=member(COLLEAGUE, *prefix)).status == OK, "the colleague's save failed")
    read, saved = restart(folder, load, "sea", wrap=member(OWNER)), save(folder, load, "sea", 3, wrap=member(OWNER))
    if (read.status, saved.status) != (OK, OK):
        return f"{format}, after a {'crash' if dies else 'save'}: the owner's restart gives {name(read.status)}, and his save {name(saved.status)}"


CASES = [("flat", False), ("segments", True)]
require(not any(trouble(*case, []) for case in CASES), "the control failed")
found = [it for case in CASES if (it := trouble(*case, CONTAINER))]
verdict(not found, "; ".join(found) or "the owner goes on")
