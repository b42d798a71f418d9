#!/usr/bin/python3
"""Row 78: a checkpoint's bytes are encrypted, unless somebody has turned that off. The build that OLD_BUILD names makes a cluster with
default settings, which is then upgraded. A relay looks for a save's bytes. The file's `encrypt = false` must be ignored, with a notice
from the job and from `sheaf status`. The control adds `trust_network = true`, and the relay must then see the bytes."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Cluster, Job, MiB, deal, fixture, image, layout, new_name, require, run, verdict
from tap import Tap

SIZE = 8 * MiB
old, content = fixture("OLD_BUILD") / "sheaf", image(SIZE, 1)


def save_with(added):
    """How many samples of the checkpoint were on the wire, and who has given the notice."""
    cluster, tap = Cluster(servers=3, aggregators=0), Tap()
    try:
        run(old, "up", cluster.dir, *cluster.flags)
        run(old, "down", cluster.dir)
        file = cluster.dir / "cluster.toml"
        require("encrypt = false" in file.read_text(), "the earlier build has not written the key")
        file.write_text(added + file.read_text())
        cluster.up()
        with Job(cluster, 1, 1, log=(log := SCRATCH / new_name()), LD_PRELOAD=tap.shim, **tap.env) as job:
            saved = job.save(layout(deal(SIZE, MiB, 1), SIZE), "f", 1)
        said = {"job": log.read_text(), "status": cluster.sheaf("status").stdout}
    finally:
        cluster.__exit__()
    require(saved.status == OK, f"the save: {saved}")
    require(sum(map(len, tap.streams)) >= SIZE, "the bytes went round the relay")
    seen = sum(tap.has_seen(content[at:at + 32]) for at in range(8192, SIZE, MiB))
    return seen, [who for who, text in said.items() if "`encrypt = false` in the cluster file is ignored" in text]


seen, notices = save_with("")
if seen or notices != ["job", "status"]:
    verdict(False, f"{seen} of 8 samples of the checkpoint could be read on the wire, and the notice came from {notices}")
seen, notices = save_with("trust_network = true\n")
verdict(seen and not notices, f"with trust_network, {seen} of 8 samples could be read, and the notice came from {notices}")
