#!/usr/bin/python3
"""Promise 8: checkpoints outlive the catalog and a mistake.
A server keeps its copy of the catalog in two files, of which one is older. The catalog is lost, and on every server a bit
flips in the first record of the newer.
A recovery may then refuse until the operator goes back to the older checkpoint, but no object may be deleted."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def save(cluster, name):
    with Job(cluster) as job:
        require(job.save(layout(deal(16 * MiB, 8192, 4), 16 * MiB), name, 1).status == OK, "a save failed")
        job.leave()


def restart(cluster):
    cluster.sheaf("down", cluster.dir)
    cluster.up()


with Cluster(4, 0) as cluster:
    folders = [cluster.dir / server["dir"] for server in cluster.role("server")]
    save(cluster, "before")
    # The first change after a start goes to the other file.
    restart(cluster)
    save(cluster, "saved-later")
    catalog = cluster.role("catalog")[0]
    is_running = "RUNNING" in os.environ
    if not is_running:
        cluster.sheaf("down", cluster.dir)

    def count():
        return sum(len(list(folder.rglob("*.sealed"))) for folder in folders)

    before = count()
    if is_running:
        cluster.destroy(catalog)
    else:
        shutil.rmtree(cluster.dir / catalog["dir"])
    for folder in folders:
        for copy in folder.glob("catalog.[01]"):
            stored = copy.read_bytes()
            if b"files/saved-later" in stored:
                # A running server reads only the newer file, so there the records before must stay.
                at = stored.index(b"files/saved-later") if is_running else 20
                with open(copy, "r+b") as file:
                    file.seek(at)
                    file.write(bytes([stored[at] ^ 1]))
    cluster.up()
    recovered = cluster.sheaf("recover")
    if "gone or damaged" in recovered.stderr:
        if count() < before:
            verdict(False, f"{count()} of {before} objects are left after a refusal")
        # The steps of docs/deploy.md. They give up the newer objects of this one server.
        kill_and_wait(cluster.role("server")[0]["pid"])
        (folders.pop(0) / "catalog.m").unlink()
        before = count()
        cluster.sheaf("up", cluster.dir)
        recovered = cluster.sheaf("recover")
        if "use `--without" in recovered.stderr:
            recovered = cluster.sheaf("recover", *recovered.stderr.split("`")[1].split())
    if recovered.returncode != 0:
        verdict(False, f"the recovery failed: {recovered.stderr}")
    time.sleep(15)
    cluster.sheaf("down", cluster.dir)
    verdict(count() >= before, f"{count()} of {before} objects are left")
