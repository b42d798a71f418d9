#!/usr/bin/python3
"""Promise 75. A healthy cluster has two servers in each rack, and 200 small files. `sheaf status`, from a host that is
25 ms from the servers, must show full redundancy. In the control each server is its own failure domain."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

IS_CONTROL = sys.argv[1:] == ["control"]
FILES, DELAY = 200, 0.025


def is_whole(*flags):
    status = json.loads(cluster.sheaf("status", "--json", *flags).stdout)
    seen[:] = status["degraded_bytes"], status.get("degraded_unknown")
    return status["degraded_bytes"] == 0


with Cluster(servers=6, aggregators=0) as cluster:
    file, seen, servers = cluster.dir / "cluster.toml", [], cluster.role("server")
    text = file.read_text()
    if not IS_CONTROL:
        for server in servers:
            line = f'address = "{server["address"]}"\n'
            text = text.replace(line, f'{line}failure_domain = "rack{server["id"] // 2}"\n')
        file.with_suffix(".new").write_text(text)
        file.with_suffix(".new").rename(file)
        logs = lambda: "".join(map(read_or_empty, found_in(cluster.dir, "**/*.log")))
        require(eventually(lambda: "servers_changed" in logs(), 60), "the cluster did not take the racks")
    with Job(cluster, ranks=1, nodes=1) as job:
        job.call("load", layout([[(0, 100)]], 100))
        for number in range(FILES):
            require(job.call("write", f"f{number}", 1).status == OK, "a save failed")
        job.leave()
    require(eventually(is_whole, 60), f"the cluster is not healthy: {seen}")

    for server in servers:
        text = text.replace(f'"{server["address"]}"', f'"{slow_relay(server["address"], lambda: DELAY)}"')
    (cluster.dir / "distant.toml").write_text(text)
    # Reading the files' manifests one after the other takes 10 s at least, however idle the machine is.
    holds = eventually(lambda: is_whole("--cluster", cluster.dir / "distant.toml"), 20)
verdict(holds, f"degraded_bytes is {seen[0]}" + (f": {seen[1]}" if seen[1] else ""))
