#!/usr/bin/python3
"""Promise 79. A group shares a directory, and then closes it to others. One member's save expires another's checkpoint, whose mode he
cannot change. A stranger must be unable to read that in the trash. Deleting is made to fail, so that it stays there."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

COLLEAGUE, TEAM = 47003, 47100
os.umask(0o002)
load = small_load(1)
folder = Folder(directory("shared", OWNER, 0o2775), SHEAF_KEEP="1")
os.chown(folder.dir, OWNER, TEAM)
(folder.dir / "private").mkdir()
counter = SCRATCH / "count"
counter.write_bytes(bytes(8))
counter.chmod(0o666)
NO_DELETING = {"LD_PRELOAD": shim(KIT / "fs_shim.c"), "SHIM_COUNT": counter, "SHIM_PREFIX": folder.dir, "SHIM_MATCH": "unlink */trash-*",
               "SHIM_AT": 0, "SHIM_SPAN": 10**9, "SHIM_ERRNO": 13}


def save(uid, number, **env):
    prefix = ["setpriv", f"--reuid={uid}", f"--regid={TEAM}", "--clear-groups", "env", *(f"{key}={value}" for key, value in env.items())]
    with Job(folder, 1, 1, wrap=lambda rank: prefix) as job:
        saved = job.save(load, "private/sea", number)
        require(saved.status == OK, f"save {number}: {saved.error}")
        job.leave()


save(OWNER, 1)
(folder.dir / "private").chmod(0o2770)
save(COLLEAGUE, 2, **NO_DELETING)
trash = [path for path in folder.dir.glob("private/sea.sheaf/.work/trash-*/**/*") if path.is_file() and path.stat().st_size > 100000]
require(trash, "the trash has no checkpoint")
readable = [path for path in trash if attempt(*as_user(STRANGER), "head", "-c1", path).returncode == 0]
save(OWNER, 3)
left = list(folder.dir.glob("private/sea.sheaf/.work/trash-*"))
verdict(not readable and not left, f"a stranger can read {len(readable)} files of it, and the owner's next save leaves {len(left)} in the trash")
