#!/usr/bin/python3
"""Promise 261. One rank asks for a stop, and the root is killed at a random moment around that, on servers and in a folder.
All survivors must end in one step, and all with the answer or all with an error."""
import os
import random
import subprocess
import time
import uuid

from common import HERE
from kit import OK, PEER_LOST, Cluster, Folder, client, verdict

STOPPER, RANKS, chance, seen = client(HERE / "stopper.c"), 8, random.Random(1), set()
with Cluster(servers=3, aggregators=0) as cluster:
    for store in [cluster, Folder()] * 10:
        env = os.environ | store.env | {"SHEAF_JOB": uuid.uuid4().hex, "SHEAF_SIZE": str(RANKS), "AT": "300", "WHO": "5", "WHAT": "flag"}
        ranks = [subprocess.Popen([STOPPER, "300"], env=env | {"SHEAF_RANK": str(rank), "SHEAF_NODE": f"n{rank // 2}", "SAYS_AT": "298"},
                                  stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) for rank in range(RANKS)]
        while ranks[0].stderr.readline() not in ("there\n", ""):
            pass
        time.sleep(chance.uniform(0, 0.005))
        ranks[0].kill()
        ends = {tuple(map(int, rank.communicate(timeout=90)[0].split()[1:3])) for rank in ranks[1:]}
        if len(ends) != 1 or min(ends)[0] not in (OK, PEER_LOST):
            verdict(False, f"the survivors end with these statuses and steps: {ends}")
        seen |= ends
verdict(True, f"the survivors of each job agree, on one of {sorted(seen)}")
