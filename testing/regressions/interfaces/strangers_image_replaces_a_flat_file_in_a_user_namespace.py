#!/usr/bin/python3
"""Promise 79: a folder's permissions alone say who writes. The folder has mode 2775 and a team's group, and lies in a sticky directory such as /tmp.
A stranger plants a turn beside it, in the name of the save that made the newest checkpoint, with an image of his own. The owner's next job runs in
a user namespace that maps only himself, and must not put that image in the flat file's place. In the control there is no namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

os.umask(0o022)
TEAM, load, stranger = 47100, whole(MiB), as_user(STRANGER)
USER = ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", f"--groups={TEAM}"]
CONTAINER = ["unshare", "--user", "--map-current-user"]
if attempt(*USER, *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)


def trouble(top, prefix):
    scratch = directory(top, 0, 0o1777)
    folder = Folder(directory(f"{top}/run", OWNER, 0o700), SHEAF_FORMAT="flat")
    os.chown(folder.dir, OWNER, TEAM)
    folder.dir.chmod(0o2775)
    with Job(folder, 2, wrap=lambda rank: USER + prefix) as job:
        require(job.save(load, "sea", 1).status == OK, "the first save failed")
        job.leave()
    sea = folder.dir / "sea"
    require(attempt(*stranger, "rm", "-f", sea).returncode != 0, "the stranger can remove the file himself")

    work = digest_of("run/sea")
    [sealed] = (folder.dir / "sea.sheaf/1").glob("*-0-0")
    turn = f"{scratch}/.sheaf/files/{work}/turn/{sealed.name.removesuffix('-0-0')}.0000000000000001"
    run(*stranger, "sh", "-ec", f"umask 0; mkdir -p {turn}; printf run/sea > {turn}/holder; echo planted > {turn}/image")

    with Job(folder, 2, wrap=lambda rank: USER + prefix) as job:
        saved = job.save(load, "sea", 2)
    if sea.read_bytes() not in (image(MiB, 1), image(MiB, 2)):
        return f"save 2 gave {name(saved.status)}. The flat file holds {sea.read_bytes()[:8]}, and belongs to user {sea.stat().st_uid}"


require(not trouble("plain", []), "the control failed")
why = trouble("contained", CONTAINER)
verdict(not why, why or "the flat file is the owner's")
