#!/usr/bin/python3
"""Promise 3: the newest readable checkpoint is at least the last that succeeded.
While the cluster runs, one bit flips in the database of one etcd member, at the start of the key of a file's record.
The other two members are sound, so every export must give the image."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE, KEY = MiB, b"items/files/field"


def export(cluster):
    """Each command asks a member that it chooses at random."""
    out = SCRATCH / "out"
    out.unlink(missing_ok=True)
    done = cluster.sheaf("export", "field", out)
    if done.returncode == 0:
        return "right" if out.read_bytes() == image(SIZE, 1) else "wrong"
    return "absent" if "has no checkpoint" in done.stderr else "refused"


with Cluster(4, 0, "etcd") as cluster:
    with Job(cluster) as job:
        require(job.save(layout(deal(SIZE, 8192, 4), SIZE), "field", 1).status == OK, "the save failed")
        job.leave()
    database = cluster.dir / cluster.role("catalog")[-1]["dir"] / "etcd/member/snap/db"
    require(eventually(lambda: KEY in database.read_bytes(), 60), "the record is not in the database")
    # etcd may have copied the page meanwhile, so it is spoiled afresh for each export.
    answers = set()
    for _ in range(20):
        with open(database, "r+b", buffering=0) as file:
            for found in re.finditer(KEY, file.read()):
                os.pwrite(file.fileno(), b"h", found.start())
        answers.add(export(cluster))
    verdict(answers - {"refused"} == {"right"}, f"exports gave: {sorted(answers)}")
