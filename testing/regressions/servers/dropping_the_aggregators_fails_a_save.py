#!/usr/bin/python3
"""docs/deploy.md: whether aggregators are listed "can be changed at any time by editing the file", and a save in progress then only takes
longer. They are taken out of the file while a job saves. No process is stopped."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

load = layout(deal(32 * MiB, 65536, 2), 32 * MiB)


def save_while(listed):
    with ClusterByHand(servers=4, aggregators=2) as cluster, Job(cluster, ranks=2) as job:
        job.call("load", load), job.call("fill", 1)
        # This makes the save last, as a large one would.
        servers = [server["pid"] for server in cluster.role("server")]
        [send(pid, signal.SIGSTOP) for pid in servers]
        job.start("write", "f", 1)
        time.sleep(0.3)
        file = cluster.dir / "cluster.toml"
        file.with_suffix(".new").write_text("[[aggregators]]".join(file.read_text().split("[[aggregators]]")[:listed + 1]))
        file.with_suffix(".new").rename(file)
        time.sleep(2.7)
        [send(pid, signal.SIGCONT) for pid in servers]
        return job.finish()


require(save_while(listed=1).status == OK, "the control, in which one aggregator stays, failed")
saved = save_while(listed=0)
verdict(saved.status == OK, f"the save gives {named(saved.status)} after {saved.seconds} s: {saved.error}")
