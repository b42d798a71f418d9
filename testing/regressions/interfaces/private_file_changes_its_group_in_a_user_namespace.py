#!/usr/bin/python3
"""Promise 79: what replaces a private file lets in nobody else. A project's directory passes on its group, and a file or a directory in it is
closed to all but a smaller team. Its owner saves and exports in a user namespace, where both groups have one number. A member of the project
who is not in the team must still read nothing. In the control the owner has no such namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

PROJECT, TEAM = 47100, 47101
MODE = globals().get("MODE", 0o640)
CONTAINER = ["unshare", "--user", "--map-current-user"]
if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
os.umask(0o022)
load = small_load()
USER = ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", f"--groups={PROJECT},{TEAM}"]
OUTSIDER = ["setpriv", f"--reuid={STRANGER}", f"--regid={STRANGER}", f"--groups={PROJECT}"]


def close(path, mode):
    run(*USER, "chgrp", TEAM, path), path.chmod(mode)


def may_read(path):
    return attempt(*OUTSIDER, "head", "-c1", path).returncode == 0


def looks_different(path):
    """Whether its rights have changed in a way that shows in the namespace, or it has a group that neither it nor its directory had."""
    found = path.stat()
    mode = MODE & ~0o222 if path.name == "sea" else MODE
    return (found.st_uid, found.st_mode & 0o777) != (OWNER, mode) or found.st_gid not in (PROJECT, TEAM)


def opened_by(prefix, is_wrong=may_read):
    folder = Folder(directory(new_name(), OWNER, 0o755), SHEAF_FORMAT="flat")
    os.chown(folder.dir, OWNER, PROJECT), folder.dir.chmod(0o2775)
    require(save(folder, load, "sea", 1, wrap=lambda rank: USER).status == OK, "the first save failed")
    sea, out = folder.dir / "sea", folder.dir / "exported"
    run(*USER, "touch", out)
    close(sea, MODE), close(out, MODE)
    require(not may_read(sea) and not may_read(out), "the files are not closed")
    saved = save(folder, load, "sea", 2, wrap=lambda rank: prefix)
    require(saved.status == OK, f"the second save: {saved.error}")
    run(*prefix, RELEASE / "sheaf", "export", "sea", out, **folder.env)
    return [how for how, path in (("a flat save", sea), ("an export", out)) if is_wrong(path)]


require(not opened_by(USER), "the control failed")
if globals().get("IS_GROUP_HIDDEN"):
    changed = opened_by(USER + CONTAINER, looks_different)
    verdict(not changed, f"rights that the saver could see have changed after: {changed}")
opened = opened_by(USER + CONTAINER)
verdict(not opened, f"a user outside the team can read a file of mode {MODE:o} after: {opened}")
