#!/usr/bin/python3
"""Promises 42 and 79. Another user's `sheaf verify` finds rot in a folder that has no .sheaf. It must report that whether or not it may
leave its note, write nothing else outside .sheaf, and leave the owner able to save."""
import os
import shutil

from rot import OK, RELEASE, Folder, MiB, attempt, kept, require_root, rot, save, saves, verdict, whole

require_root("play other users")
OWNER, OTHER, load = 47001, 47002, whole(MiB)
os.umask(0o022)


def user(uid):
    return ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--clear-groups"]


def kept_after_verify(uid, mode):
    folder = Folder()
    os.chown(folder.dir, OWNER, OWNER), folder.dir.chmod(mode)
    saves(folder, load, "f", 1, 2, wrap=lambda rank: user(OWNER))
    shutil.rmtree(folder.dir / ".sheaf")
    rot(folder, "f", 2)
    before = set(folder.dir.rglob("*"))
    verified = attempt(*user(uid), RELEASE / "sheaf", "verify", "f", **folder.env)
    new = [path for path in set(folder.dir.rglob("*")) - before if ".sheaf" not in path.parts and not path.match("f.sheaf/2/damaged@*")]
    if verified.returncode != 1 or new:
        return f"verify exited with {verified.returncode}, and made {new}"
    saved = save(folder, load, "f", 3, wrap=lambda rank: user(OWNER))
    return kept(folder, "f") if saved.status == OK else saved.error


DUE = {(0, 0o755): [1, 2, 3], (OTHER, 0o777): [1, 2, 3], (OTHER, 0o755): [2, 3], (OTHER, 0o1777): [2, 3]}
found = {case: kept_after_verify(*case) for case in DUE}
verdict(found == DUE, f"after the owner's next save the file has {list(found.values())}")
