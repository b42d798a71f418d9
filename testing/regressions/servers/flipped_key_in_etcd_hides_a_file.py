#!/usr/bin/python3
"""Promise 8: a checkpoint that was reported saved is never reported as missing, and its space is not freed.
While the cluster is down, one bit flips in the database of one etcd member, in the key of a file's record. Commands may
then ask for `sheaf recover`. None may say that the file does not exist, and afterwards it must read as it was saved."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 4 * MiB


def export(cluster):
    """Each command asks a member that it chooses at random."""
    out = SCRATCH / "out"
    out.unlink(missing_ok=True)
    try:
        done = cluster.sheaf("export", "field", out)
    except subprocess.TimeoutExpired:
        return "no end"
    if done.returncode == 0:
        return "right" if out.read_bytes() == image(SIZE, 1) else "wrong"
    return "refused" if "sheaf recover" in done.stderr or "does not answer" in done.stderr else done.stderr.strip()


def answer_after(spoiled_key):
    with Cluster(4, 0, "etcd") as cluster:
        with Job(cluster) as job:
            require(job.save(layout(deal(SIZE, 8192, 4), SIZE), "field", 1).status == OK, "the save failed")
            job.leave()
        time.sleep(4)
        require(export(cluster) == "right", "the control failed")
        time.sleep(2)
        cluster.sheaf("down", cluster.dir)
        database = cluster.dir / cluster.role("catalog")[-1]["dir"] / "etcd/member/snap/db"
        stored = database.read_bytes()
        require(b"items/files/field" in stored, "the record is not in the database")
        database.write_bytes(stored.replace(b"items/files/field", spoiled_key))

        cluster.sheaf("up", cluster.dir)
        for _ in range(20):
            answer = export(cluster)
            if answer == "refused":
                cluster.sheaf("recover")
            elif answer != "right":
                return answer
        return export(cluster)


for key in b"items/files/fielf", b"items/filds/field":
    if (answer := answer_after(key)) != "right":
        verdict(False, f"with the key {key.decode()} in one member, an export gave: {answer}")
verdict(True, "every export was right, or asked for a recovery")
