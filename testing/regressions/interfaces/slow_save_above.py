"""What the scripts about a slow save through an outer store share. `trouble` says whether it and a rival both succeed."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

COLLEAGUE, load = 47003, whole(MiB)


def trouble(uid, umask, mode, is_shared):
    top = new_name()
    outer = Folder(directory(top, COLLEAGUE, mode), SHEAF_FORMAT="flat")
    inner = Folder(directory(f"{top}/run", OWNER, 0o755), SHEAF_FORMAT="flat")
    entries = [(0x01, 7, -1), (0x02, 7, OWNER), (0x02, 7, COLLEAGUE), (0x04, 5, -1), (0x10, 7, -1), (0x20, 5, -1)]
    for kind in ["access", "default"] * is_shared:
        os.setxattr(inner.dir, f"system.posix_acl_{kind}", struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))
    with Job(inner, 2, wrap=lambda rank: as_user(OWNER)) as owners:
        require(owners.save(load, "f", 1).status == OK, "the first save failed")
        trap = Trap(outer).on("rename * -> run/f.sheaf/2", "hold")
        run("chmod", "-R", "a+rwX", trap.dir)
        with Job(outer, 2, wrap=lambda rank: [*as_user(uid), "sh", "-c", f'umask {umask} && exec "$0"'], **trap.env) as job:
            job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
            trap.wait()
            third = owners.save(load, "f", 3)
            trap.go()
            second = job.finish()
    return [second.status, third.status].count(OK) != 1
