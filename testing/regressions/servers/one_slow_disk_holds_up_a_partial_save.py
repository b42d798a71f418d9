#!/usr/bin/python3
"""Promises 19 and 22: a call does not wait for minutes for one server that the others can do without.
One of three servers has a failing disk, which reads 8 MiB/s. A save of 4 KB over a file of 1024 MiB must end within 60 s, as it
does if that server is dead. With CONTROL=dead the server is killed instead, and with CONTROL=well it is left alone."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

SIZE, CONTROL = 1024 * MiB, os.environ.get("CONTROL")
whole, part = layout(deal(SIZE, MiB, 2), SIZE), layout([[(0, 4096)], []], SIZE)
crawling = SCRATCH / "crawling"

with ClusterByHand(3, 0, LD_PRELOAD=str(shim(Path(__file__).with_name("crawling_reads.c"))), CRAWLING=str(crawling)) as cluster:
    with Job(cluster, 2) as job:
        require(job.save(whole, "f", 1).status == OK, "the first save failed")
        held = sum(path.stat().st_size for path in found_in(cluster.dir, "data/server-0/*.sealed"))
        require(held > 560 * MiB, f"server 0 holds only {held} bytes")
        if CONTROL == "dead":
            cluster.kill("server", 0)
        elif not CONTROL:
            crawling.touch()
        job.call("load", part)
        job.call("fill", 2)
        job.start("write", "f", 2)
        save = outcome_within(job, 200)
        crawling.unlink(missing_ok=True)
    if save is None:
        verdict(False, "a save of 4 KB has no outcome after 200 s")
    verdict(save.status == OK and save.seconds < 60, f"a save of 4 KB gives {named(save.status)} after {save.seconds} s; server 0 holds {held // MiB} MiB")
