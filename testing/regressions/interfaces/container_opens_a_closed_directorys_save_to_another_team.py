#!/usr/bin/python3
"""Promise 79, and docs/folder.md: "A checkpoint that is saved below a closed directory is itself as closed, from its first byte". A folder's default
access list names a large team, and that of its directory `secret` a small one. The owner saves `secret/sea` from a rootless container. A member of the
large team, who cannot enter `secret`, must not be able to read the save. In the control the owner has no container."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

LARGE, SMALL = 47100, 47101
CONTAINER = ["unshare", "--user", "--map-current-user"]
if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
os.umask(0o022)
load = whole(MiB)
STRANGERS = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", f"--groups={LARGE}"]


def share(path, team):
    entries = [(0x01, 7, -1), (0x04, 7, -1), (0x08, 7, team), (0x10, 7, -1), (0x20, 0, -1)]
    for kind in "access", "default":
        os.setxattr(path, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))


def bytes_read(format, prefix):
    folder = Folder(directory(new_name(), OWNER, 0o770), SHEAF_FORMAT=format)
    share(folder.dir, LARGE)
    share(directory(f"{folder.dir.name}/secret", OWNER, 0o770), SMALL)
    require(attempt(*STRANGERS, "ls", folder.dir / "secret").returncode, "the directory is not closed")
    trap = Trap(folder).on("rename * -> secret/sea.sheaf/1", "hold")
    run("chmod", "-R", "a+rwX", trap.dir)
    with Job(folder, 2, wrap=lambda rank: as_user(OWNER) + prefix, **trap.env) as job:
        job.call("load", load), job.call("fill", 1), job.start("write", "secret/sea", 1)
        trap.wait()
        seen = subprocess.run([*STRANGERS, "find", folder.dir, "-type", "f", "-size", "+60k", "-exec", "cat", "{}", "+"], capture_output=True, cwd="/").stdout
        trap.go()
        require(job.finish().status == OK, "the save failed")
        job.leave()
    return image(MiB, 1)[:4096] in seen


FORMATS = ["segments", "flat"]
require(not any(bytes_read(format, []) for format in FORMATS), "the control failed")
leaked = [format for format in FORMATS if bytes_read(format, CONTAINER)]
verdict(not leaked, f"the stranger read the save's bytes in {leaked}" if leaked else "the stranger read nothing")
