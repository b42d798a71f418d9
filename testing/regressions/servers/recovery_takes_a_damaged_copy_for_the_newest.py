#!/usr/bin/python3
"""Promises 8 and 29: a recovery finds all that was saved, and never an older checkpoint in silence.
The catalog is lost, and on every server a bit flips in the newer file of its copy. `sheaf recover` must refuse.
Once one server's file is put back, it must find the newest checkpoint."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

LOAD = layout(deal(MiB, 8192, 4), MiB)


def save(cluster, name):
    with Job(cluster) as job:
        require(job.save(LOAD, name, 1).status == OK, "a save failed")
        job.leave()
    cluster.sheaf("down", cluster.dir)


with Cluster(4, 0) as cluster:
    save(cluster, "before")
    # The first change after a start goes to the other file.
    cluster.sheaf("up", cluster.dir)
    save(cluster, "saved-later")
    shutil.rmtree(cluster.dir / cluster.role("catalog")[0]["dir"])
    copies = {copy: copy.read_bytes() for copy in cluster.dir.rglob("catalog.[01]")}
    sound = {copy: stored for copy, stored in copies.items() if b"files/saved-later" in stored}
    # A server that is slow may have missed that save.
    for copy in copies:
        if not any(other.parent == copy.parent for other in sound):
            copy.unlink()
    for copy, stored in sound.items():
        copy.write_bytes(stored[:20] + bytes([stored[20] ^ 1]) + stored[21:])
    cluster.sheaf("up", cluster.dir)
    refused = cluster.sheaf("recover")
    if "gone or damaged" not in refused.stderr:
        verdict(False, f"the recovery gave {refused.returncode}: {refused.stdout} {refused.stderr}")
    cluster.sheaf("down", cluster.dir)
    first = min(sound).parent
    for copy, stored in sound.items():
        if copy.parent == first:
            copy.write_bytes(stored)
    cluster.sheaf("up", cluster.dir)
    recovered, out = cluster.sheaf("recover"), SCRATCH / "out"
    # That copy may lack a change from after the save, which the others had.
    if "use `--without" in recovered.stderr:
        recovered = cluster.sheaf("recover", *recovered.stderr.split("`")[1].split())
    exported = cluster.sheaf("export", "saved-later", out)
    verdict(exported.returncode == 0 and out.read_bytes() == image(MiB, 1), f"with one copy put back: {recovered.stdout} {recovered.stderr} {exported.stderr}")
