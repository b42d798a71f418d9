#!/usr/bin/python3
"""Promises 34 and 79. The owner keeps a flat file in a directory of his own, inside a sticky folder of root's. A stranger plants a turn in .sheaf.
The owner's restart runs in a user namespace, where root and the stranger have one number. It must not put the stranger's image in the file's
place. In the control the job has no such namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

CONTAINER = ["unshare", "--user", globals().get("MAP", "--map-current-user")]
if attempt(*as_user(OWNER), *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
owner, stranger, load = as_user(OWNER), as_user(STRANGER), small_load()
work = digest_of("own/sea")


def is_kept(prefix):
    folder = Folder(directory(new_name(), 0, 0o1777), SHEAF_FORMAT="flat")
    run("sh", "-c", f"umask 0; mkdir -p {folder.dir}/.sheaf/files")
    run(*owner, "mkdir", "--mode=755", folder.dir / "own")
    require(save(folder, load, "own/sea", 1, wrap=lambda rank: owner).status == OK, "the first save failed")
    sea = folder.dir / "own/sea"
    require(attempt(*stranger, "rm", "-f", sea).returncode != 0, "the stranger can remove the file himself")
    [sealed] = (folder.dir / "own/sea.sheaf/1").glob("*-0-0")
    turn = f"{work}/turn/{sealed.name.removesuffix('-0-0')}.0000000000000001"
    run(*stranger, "sh", "-ec", f"""umask 0; cd {folder.dir}/.sheaf/files; test ! -e {work} || mv {work} aside; mkdir -p {turn}
        printf own/sea > {turn}/holder; echo planted > {turn}/image""")
    with Job(folder, 2, wrap=lambda rank: prefix) as job:
        if job.joined.status == OK:
            job.read(load, "own/sea")
        job.leave()
    return sea.read_bytes() == image(SIZE, 1), f"after the restart own/sea has {sea.stat().st_size} bytes, and belongs to user {sea.stat().st_uid}"


require(is_kept(owner)[0], "the control failed")
verdict(*is_kept(owner + CONTAINER))
