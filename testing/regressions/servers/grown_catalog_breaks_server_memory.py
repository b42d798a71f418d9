#!/usr/bin/python3
"""Promise 17: a storage server takes at most 512 MB, however much it stores.
Files with 100 kB of attributes fill the catalog's 64 MiB. They are saved again with 130 kB, which is taken up to 80 MiB.
Then the servers restart, and the catalog is lost and recovered twice. The control is the peak before the recoveries."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

program = client(Path(__file__).with_name("grown_files.c"))
peaks = {}


def save(count, last, size):
    done = attempt(program, 0, count, last, size, timeout=300, SHEAF_JOB=f"j{last}", SHEAF_RANK="0", SHEAF_SIZE="1", **cluster.env)
    require(done.returncode in (OK, NO_SPACE), f"the saves failed: {done.stderr[-200:]}")
    return int(done.stdout)


def measure(step):
    time.sleep(6)
    peaks[step] = max(process["peak_memory"] or 0 for process in cluster.status()["processes"] if process["role"] == "server") // 10**6


with Cluster(4, 1) as cluster:
    save(save(500, 2, 100_000), 4, 130_000)
    measure("saves")
    for server in cluster.role("server"):
        send(server["pid"], signal.SIGKILL)
    time.sleep(1)
    cluster.up()
    measure("restart")
    for number in (1, 2):
        cluster.destroy(cluster.role("catalog")[0])
        cluster.sheaf("up", cluster.dir, *cluster.flags)
        require(cluster.sheaf("recover").returncode == 0, "the recovery failed")
        cluster.up()
        measure(f"recovery {number}")
    verdict(max(peaks.values()) <= 512, f"the largest server has peaked at {peaks} MB")
