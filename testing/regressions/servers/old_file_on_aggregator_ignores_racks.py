#!/usr/bin/python3
"""Promise 8: an old cluster file may get a process refused, but never weakens anything that is stored.
Six running servers are put into three racks, in every copy of the file but one aggregator's. A new file is saved, and a rack is lost.
The control gives the aggregator the new file too."""
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

load = layout(deal(16 * MiB, 65536, 2), 16 * MiB)
client(KIT / "rank.c")


def put_into_racks(file):
    with_rack = lambda found: f'{found[0]}\nfailure_domain = "rack{int(found[1]) // 2}"'
    edited = file.with_suffix(".new")
    edited.write_text(re.sub(r'dir = "data/server-(\d)"', with_rack, file.read_text()))
    edited.rename(file)


def survives_a_rack(is_forgotten):
    with ClusterByHand(servers=6, aggregators=1) as cluster:
        own_copy = cluster.dir / "on-the-aggregator.toml"
        shutil.copy(cluster.dir / "cluster.toml", own_copy)
        cluster.kill("aggregator", 0)
        cluster.start("aggregator", 0, file=own_copy)
        with Job(cluster, ranks=2) as job:
            require(job.save(load, "before", 1).status == OK, "the first save failed")
        put_into_racks(cluster.dir / "cluster.toml")
        if not is_forgotten:
            put_into_racks(own_copy)
        logs = lambda: "".join(log.read_text() for log in (cluster.dir / "log").iterdir())
        require(eventually(lambda: "servers_changed" in logs(), 30), "the cluster did not take up the racks")
        time.sleep(5)
        with Job(cluster, ranks=2) as job:
            saved = job.save(load, "after", 1)
            if saved.status != OK:
                return is_forgotten, f"the save is refused with {named(saved.status)}"
            # The operator puts the file right, and sees nothing amiss.
            shutil.copy(cluster.dir / "cluster.toml", own_copy)
            cluster.kill("aggregator", 0)
            cluster.start("aggregator", 0, file=own_copy)
            time.sleep(10)
            print("degraded bytes:", cluster.status()["degraded_bytes"], "- verify exits with", cluster.sheaf("verify", "after").returncode)
            for server in cluster.role("server")[:2]:
                cluster.destroy(server)
            cluster.start("server", 0, 1)
            read = job.read(load, "after")
            return read.status == OK and read.wrong == 0, f"the save succeeds, and after the loss of a rack its read gives {named(read.status)}"


with ThreadPoolExecutor() as pool:
    control, (holds, what) = pool.map(survives_a_rack, [False, True])
require(control[0], f"in the control {control[1]}")
print("with the new file everywhere:", control[1])
verdict(holds, f"with an old file on the aggregator {what}")
