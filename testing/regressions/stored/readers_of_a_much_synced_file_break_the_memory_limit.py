#!/usr/bin/python3
"""Rows 62 and 18, and docs/mpiio.md: "Memory does not grow with what is written". One rank appends 6,000 records of 512 bytes to a stored
file, and syncs after each. Then 64 ranks of one node each read three records by themselves. The library may take 128 MB a node and 4 MB a
rank. With CONTROL=1 the same records are written without the syncs."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, MPIEXEC, compiled, layer, run, verdict

RECORDS, RANKS = 6000, 64
LIMIT = 128 + 4 * RANKS
program = compiled(Path(__file__).with_name("history.c"), cc="mpicc.openmpi")
with Cluster(servers=4, aggregators=1) as cluster:
    def megabytes(ranks, *words):
        command = [*MPIEXEC["openmpi"], "-n", ranks, "env", f"LD_PRELOAD={layer('openmpi')}", program, "sheaf:history", *words]
        return int(run(*command, timeout=900, **cluster.env)) // 10**6

    megabytes(1, "write", RECORDS, *["unsynced"] * (os.environ.get("CONTROL") == "1"))
    taken = megabytes(RANKS, "read", RECORDS)
    verdict(taken <= LIMIT, f"the private memory of {RANKS} readers of a file of 3 MB has grown by {taken} MB, of {LIMIT}")
