#!/usr/bin/python3
"""Row 75. A healthy cluster has 10,000 small checkpoints. `sheaf status`, from a host that is 25 ms from the servers, must show full
redundancy. With CONTROL=1 it has 200."""

import json
import os
import time
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Job, OK, eventually, found_in, layout, read_or_empty, require, slow_relay, verdict

FILES, JOBS, DELAY = 200 if os.environ.get("CONTROL") == "1" else int(os.environ.get("FILES", 10000)), 8, 0.025


def is_whole(*flags):
    began = time.time()
    status = json.loads(cluster.sheaf("status", "--json", *flags).stdout)
    seen[:] = status["degraded_bytes"], status.get("degraded_unknown"), round(time.time() - began, 1)
    return status["degraded_bytes"] == 0


with Cluster(servers=6, aggregators=0) as cluster:
    file, seen, servers = cluster.dir / "cluster.toml", [], cluster.role("server")
    text = file.read_text()
    for server in servers:
        line = f'address = "{server["address"]}"\n'
        text = text.replace(line, f'{line}failure_domain = "rack{server["id"] // 2}"\n')
    file.with_suffix(".new").write_text(text)
    file.with_suffix(".new").rename(file)
    require(
        eventually(lambda: "servers_changed" in "".join(map(read_or_empty, found_in(cluster.dir, "**/*.log"))), 60),
        "the cluster did not take the racks",
    )
    with ExitStack() as stack:
        jobs, load = [stack.enter_context(Job(cluster, 1, 1)) for _ in range(JOBS)], layout([[(0, 100)]], 100)
        for job in jobs:
            job.call("load", load)
        for first in range(0, FILES, JOBS):
            for number, job in enumerate(jobs, first):
                job.start("write", f"f{number}", 1)
            require(all(job.finish().status == OK for job in jobs), "a save failed")
        for job in jobs:
            job.leave()
    is_whole()
    print("from the same host:", seen)
    for server in servers:
        text = text.replace(f'"{server["address"]}"', f'"{slow_relay(server["address"], lambda: DELAY)}"')
    (cluster.dir / "distant.toml").write_text(text)
    holds = eventually(lambda: is_whole("--cluster", cluster.dir / "distant.toml"), 20)
verdict(holds, f"degraded_bytes is {seen[0]}" + (f": {seen[1]}" if seen[1] else ""))
