#!/usr/bin/python3
"""Promises 7 and 8: one of three catalog members stops no call, and `sheaf recover` mends the catalog.
While the cluster is down, one bit flips in the database of one etcd member, in the version that etcd keeps beside a
file's record. That member then decides a swap differently from the others. A save may ask for a recovery. After that
it must succeed, and every export must give it."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = MiB
LOAD = layout(deal(SIZE, 8192, 4), SIZE)
# The key, the revision that created it, and the tag of the one that last changed it.
KEY = os.environ.get("SPOILED_KEY", "files/field").encode()
BEFORE_VERSION = re.compile(b"items/" + KEY + rb"\x10[\x80-\xff]*[\x00-\x7f]\x18")


def saves(cluster, number):
    with suppress(Hung), Job(cluster, patience=30) as job:
        return job.joined.status == OK and job.save(LOAD, "field", number).status == OK
    return False


def export(cluster):
    """Gives the checkpoint, or 0 for an error. Each command asks a member that it chooses at random."""
    out = SCRATCH / "out"
    out.unlink(missing_ok=True)
    if cluster.sheaf("export", "field", out).returncode != 0:
        return 0
    return next((number for number in (1, 2) if out.read_bytes() == image(SIZE, number)), -1)


with Cluster(4, 0, "etcd") as cluster:
    require(saves(cluster, 1), "the first save failed")
    database = cluster.dir / cluster.role("catalog")[-1]["dir"] / "etcd/member/snap/db"
    require(eventually(lambda: BEFORE_VERSION.search(database.read_bytes()), 60), "the record is not in the database")
    cluster.sheaf("down", cluster.dir)
    stored = bytearray(database.read_bytes())
    for found in BEFORE_VERSION.finditer(bytes(stored)):
        stored[found.end()] ^= 1
    database.write_bytes(stored)

    cluster.sheaf("up", cluster.dir)
    is_saved = saves(cluster, 2)
    if "AWAITS_REPLACEMENT" in os.environ:
        eventually(lambda: "so it is replaced" in read_or_empty(cluster.dir / "log/catalog-2.log"), 30)
        # The member says so just before it ends its etcd.
        time.sleep(2)
    if not is_saved:
        cluster.sheaf("recover")
        is_saved = saves(cluster, 2)
    answers = [export(cluster) for _ in range(6)]
    verdict(set(answers) == {2}, f"the save {'succeeded' if is_saved else 'failed'}, and exports gave {answers} (0: an error)")
