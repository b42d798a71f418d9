#!/usr/bin/python3
"""The folder's permissions say who may write. The owner keeps a flat file in a directory of his own, inside a sticky folder.
A stranger plants a turn in .sheaf, where earlier versions kept it, in the name of the save that made the newest checkpoint, with an image of his own.
The owner's restart must not put that image in the file's place."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

owner, stranger = as_user(OWNER), as_user(STRANGER)
folder, load = Folder(directory("shared", 0, 0o1777), SHEAF_FORMAT="flat"), small_load()
# A .sheaf of the stranger's own would be refused.
run("sh", "-c", f"umask 0; mkdir -p {folder.dir}/.sheaf/files")
run(*owner, "mkdir", "--mode=755", folder.dir / "own")
with Job(folder, wrap=lambda rank: owner) as job:
    require(job.save(load, "own/sea", 1).status == OK, "the first save failed")
    job.leave()
sea = folder.dir / "own/sea"
require(attempt(*stranger, "rm", "-f", sea).returncode != 0, "the stranger can remove the file himself")

work = digest_of("own/sea")
[sealed] = (folder.dir / "own/sea.sheaf/1").glob("*-0-0")
turn = f"{work}/turn/{sealed.name.removesuffix('-0-0')}.0000000000000001"
run(*stranger, "sh", "-ec", f"""umask 0; cd {folder.dir}/.sheaf/files; test ! -e {work} || mv {work} aside; mkdir -p {turn}
    printf own/sea > {turn}/holder; echo planted > {turn}/image""")

with Job(folder, wrap=lambda rank: owner) as job:
    read = job.read(load, "own/sea")
    job.leave()
require(read.status == OK, f"the restart failed: {read}")
verdict(sea.read_bytes() == image(SIZE, 1),
        f"after the restart own/sea has {sea.stat().st_size} bytes, and belongs to user {sea.stat().st_uid}")
