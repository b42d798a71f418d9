#!/usr/bin/python3
"""Row 78: a checkpoint's bytes are encrypted, unless somebody has turned that off. The build that OLD_BUILD names makes a cluster with
default settings, which is then upgraded. A relay looks for a save's bytes. The control deletes `encrypt = false` from the cluster file."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, Cluster, Job, MiB, deal, fixture, image, layout, require, run, verdict
from tap import Tap

SIZE = 8 * MiB
old, content = fixture("OLD_BUILD") / "sheaf", image(SIZE, 1)


def samples_seen(deleted):
    cluster, tap = Cluster(servers=3, aggregators=0), Tap()
    try:
        run(old, "up", cluster.dir, *cluster.flags)
        run(old, "down", cluster.dir)
        file = cluster.dir / "cluster.toml"
        file.write_text(file.read_text().replace(deleted, ""))
        cluster.up()
        with Job(cluster, 1, 1, LD_PRELOAD=tap.shim, **tap.env) as job:
            saved = job.save(layout(deal(SIZE, MiB, 1), SIZE), "f", 1)
    finally:
        cluster.__exit__()
    require(saved.status == OK, f"the save: {saved}")
    require(sum(map(len, tap.streams)) >= SIZE, "the bytes went round the relay")
    return sum(tap.has_seen(content[at:at + 32]) for at in range(8192, SIZE, MiB))


require(samples_seen("encrypt = false\n") == 0, "the control failed")
seen = samples_seen("")
verdict(not seen, f"{seen} of 8 samples of the checkpoint could be read on the wire")
