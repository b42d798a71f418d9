#!/usr/bin/python3
"""Row 169 and docs/deploy.md: once a file's record is full, "the save fails with SHEAF_NO_SPACE until `keep` is lowered", as its message
says too. A job keeps everything, with SHEAF_KEEP=100000, until the record is full. After `sheaf keep 10`, a job with SHEAF_KEEP=10 must
be able to save, at the latest after the command that its refusal names.
A long name of the node fills the record sooner. With CONTROL=1 the large number is the cluster's.

That takes 4,900 saves, and minutes. If OLD_BUILD is that of 3f5e5dc8, which kept attributes in the record, it first fills most of it."""

import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, INVALID, Job, NAMES, NO_SPACE, OK, RELEASE, SCRATCH, attempt, image, layout, require, run, verdict

ALL = "100000"
is_control = os.environ.get("CONTROL") == "1"
load = layout([[(0, 1000)]], 1000)
cluster = Cluster(servers=3, aggregators=0)


def fill_most_of_the_record(old):
    """That build allows each checkpoint a list of 512 KiB divided by `keep`."""
    arrays = {"a": {"dtype": "uint8", "order": "C", "shape": [1000], "offset": 0}}
    (SCRATCH / "in").write_bytes(image(1000, 1))
    try:
        run(old, "up", cluster.dir, *cluster.flags)
        for keep in range(1, 90):
            notes = {f"note{n}": "x" * 1000 for n in range(min(120, 510 // keep))}
            (SCRATCH / "in.sheaf.json").write_text(
                json.dumps({"version": 1, "byte_order": "little", "arrays": arrays, "metadata": {}, "attributes": notes})
            )
            run(old, "keep", keep, **cluster.env)
            run(old, "import", SCRATCH / "in", "f", **cluster.env)
    finally:
        attempt(old, "down", cluster.dir)


if old_build := os.environ.pop("OLD_BUILD", None):
    fill_most_of_the_record(Path(old_build) / "sheaf")
with cluster:
    if is_control:
        run(RELEASE / "sheaf", "keep", ALL, **cluster.env)
    with Job(cluster, 1, 1, wrap=lambda rank: ["env", f"SHEAF_NODE={'n' * 255}"], SHEAF_KEEP="" if is_control else ALL) as job:
        if job.joined.status == INVALID or (refusal := job.save(load, "f", 100)).status == INVALID:
            verdict(True, "so large a number is refused from the start")
        number = 100
        while refusal.status == OK and number < 20000:
            number += 1
            refusal = job.call("write", "f", number)
    require(refusal.status in (OK, NO_SPACE), f"save {number}: {refusal}")
    run(RELEASE / "sheaf", "keep", 10, **cluster.env)
    with Job(cluster, 1, 1, wrap=lambda rank: ["env", f"SHEAF_NODE={'n' * 255}"], SHEAF_KEEP="10") as job:
        after = job.save(load, "f", number + 1)
        if "`sheaf keep N f`" in after.error:
            run(RELEASE / "sheaf", "keep", 10, "f", **cluster.env)
            after = job.save(load, "f", number + 1)
    verdict(
        after.status == OK,
        f"save {number}: {NAMES[refusal.status]}. After `sheaf keep 10`, and with SHEAF_KEEP=10: {NAMES[after.status]} {after.error}",
    )
