#!/usr/bin/python3
"""Promise 31: `sheaf recover` rebuilds a lost catalog. Here the servers need a second for each answer from the new one, as on a busy machine.
They still reach it, so the command must not take it for another cluster file's."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

delay = 0
with Cluster(3, 0) as cluster:
    with Job(cluster, 1, 1) as job:
        require(job.save(layout([[(0, 4096)]], 4096), "sea", 1).status == OK, "the save failed")
        job.leave()
    catalog = cluster.role("catalog")[0]
    cluster.destroy(catalog)
    attempt(RELEASE / "sheaf", "up", cluster.dir)

    distant = cluster.dir / "distant.toml"
    distant.write_text((cluster.dir / "cluster.toml").read_text().replace(catalog["address"], slow_relay(catalog["address"], lambda: delay)))
    kill_and_wait(*[server["pid"] for server in cluster.role("server")])
    logs = [SCRATCH / f"{number}.log" for number in range(3)]
    start = [RELEASE / "sheaf", "server", "--cluster", distant, "--id"]
    servers = [subprocess.Popen([*start, str(number)], stderr=log.open("w")) for number, log in enumerate(logs)]
    try:
        are_up = lambda: sum(it["up"] for it in cluster.status()["processes"] if it["role"] == "server") == 3
        require(eventually(are_up, 60), "the servers did not start")
        delay = 0.45
        recovered = cluster.sheaf("recover")
        delay = 0
        is_listed = "reach the catalog" not in recovered.stderr and eventually(lambda: "sea" in cluster.sheaf("ls").stdout, 60)
    finally:
        kill_and_wait(*[server.pid for server in servers])
    verdict(is_listed, f"recover ends with {recovered.returncode}. {recovered.stderr.strip()}")
