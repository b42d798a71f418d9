#!/usr/bin/python3
"""Row 24: a catalog that is away only delays a job. For 180 s the catalog answers ranks, but not servers. An independent write in
that time, and its close, must succeed. A collective write beside it is only reported. With CONTROL=1 nothing is cut."""

import os
import time

from changing import ClusterByHand, MiB, eventually, require, slow_relay, verdict
from steps import Steps, exported

PIECE, is_cut = 16 * MiB, False


def steps(file, write):
    return [
        f"open a world new sheaf:{file}",
        f"write a 0+ {PIECE} x",
        "sync a",
        "pause ready",
        f"{write} a {2 * PIECE}+ {PIECE} y",
        "close a",
    ]


def until_mended():
    while is_cut:
        time.sleep(0.1)
    return 0


with ClusterByHand(4, 0) as cluster:
    address = cluster.role("catalog")[0]["address"]
    relayed = cluster.dir / "relayed.toml"
    relayed.write_text((cluster.dir / "cluster.toml").read_text().replace(f'"{address}"', f'"{slow_relay(address, until_mended)}"'))
    for number in range(4):
        cluster.kill("server", number), cluster.start("server", number, file=relayed)
        require(eventually(lambda number=number: cluster.is_up("server", number), 30), "a server did not start")
    with Steps(cluster, steps("f", "write")) as job, Steps(cluster, steps("g", "write_all")) as collective:
        job.reach("ready"), collective.reach("ready")
        is_cut = os.environ.get("CONTROL") != "1"
        time.sleep(2.5)  # The servers' permissions to write have then lapsed.
        job.go("ready"), collective.go("ready")
        job.ends(180)
        is_cut = False
        job.finish(), collective.finish()
        found = exported(cluster, "f")
        verdict(
            found == f"x*{2 * PIECE} y*{2 * PIECE}" and not job.failures(),
            f"the file has {found}, the failures are {job.failures()} {job.err()[:250]!r}, and those of the collective write "
            f"{collective.failures()}",
        )
