#!/usr/bin/python3
"""Row 83: servers that are restarted one at a time fail no call. Ten servers are reset in turn, 2 s apart, while two ranks save a smooth
field in strands. Each loses what it had not synced, and is back before the next goes. A plain save takes the lost stripes from its ranks.
A compressed one must succeed too. With CONTROL=1 it is not compressed."""
import atexit
import os
import subprocess
import time
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, NAMES, OK, SCRATCH, client, found_in, kill_and_wait, new_name, require, shim, verdict

SERVERS = 10
paced = SCRATCH / "paced"
paced.touch()
program = client(Path(__file__).with_name("saves_a_field.c"))

with Cluster(SERVERS, aggregators=0, PACED_WHILE=str(paced), PACED_MB_A_SECOND="3",
             LD_PRELOAD=str(shim(Path(__file__).with_name("paced_disk.c")))) as cluster:
    env = os.environ | cluster.env | {"SHEAF_COMPRESS": "off" if os.environ.get("CONTROL") else "on"}
    env |= {"SHEAF_JOB": new_name(), "SHEAF_SIZE": "2"}
    ranks = [subprocess.Popen([program], env=env | {"SHEAF_RANK": rank}, stderr=subprocess.DEVNULL) for rank in "01"]
    for rank in ranks:
        atexit.register(rank.kill)
    began, resets = time.time(), 0
    for number in list(range(SERVERS)) * 4:
        time.sleep(2)
        if ranks[0].poll() is not None:
            break
        require(len(cluster.role("server")) == SERVERS, "a server has not come back")
        server = cluster.role("server")[number]
        kill_and_wait(server["pid"])
        for unsynced in found_in(cluster.dir / server["dir"], "*.open"):
            unsynced.unlink()
        cluster.up()
        resets += 1
    status = ranks[0].wait(100)
    require(resets >= 2, "the save ended too soon")
    verdict(status == OK, f"the save gives {NAMES[status]} after {time.time() - began:.0f} s and {resets} resets")
