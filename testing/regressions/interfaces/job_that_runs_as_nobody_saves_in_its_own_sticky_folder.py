#!/usr/bin/python3
"""A job's own user has the number of all who are not mapped in its user namespace. It must still save flat files in a sticky folder of root's,
and must be refused before its commit if a stranger's file is in the way."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *
from common import *

NOBODY = as_user(OWNER) + ["unshare", "--user", "--map-user=65534"]
if attempt(*NOBODY, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)
load, folder = small_load(), Folder(directory("top", 0, 0o1777), SHEAF_FORMAT="flat")
with Job(folder, 2, patience=50, wrap=lambda rank: NOBODY) as job:
    own = [name(job.save(load, "sea", number).status) for number in (1, 2, 3)]
    require(own == ["OK"] * 3 and (folder.dir / "sea").read_bytes() == image(SIZE, 3), f"its own saves gave {own}")
    os.chown(folder.dir / "sea", STRANGER, STRANGER)
    try:
        over_strangers = name(job.save(load, "sea", 4).status)
    except Hung:
        over_strangers = "no answer"
verdict(over_strangers == "DENIED" and kept(folder, "sea") == [2, 3], f"a save over a stranger's file gave {over_strangers}")
