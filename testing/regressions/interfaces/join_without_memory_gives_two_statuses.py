#!/usr/bin/python3
"""Promises 4 and 27. One of four ranks has no room for a thread and the headroom. The join must give NO_MEMORY on all."""
from common import HERE, attempt, client
from kit import RELEASE, Cluster, Folder, verdict

NO_MEMORY = "10"
program = client(HERE / "joins_without_room.c")
with Cluster() as cluster:
    for store in Folder(), cluster:
        # On four nodes, that rank is sure to be a leader.
        for rank, nodes, kib in [(0, 4, 3000), (3, 4, 5000), (1, 1, 3000), (0, 2, 20_000)]:
            done = attempt(RELEASE / "sheaf", "run", "-n", 4, "--nodes", nodes, "--", program, rank, kib, **store.env)
            if done.stdout.split() != [NO_MEMORY] * 4:
                verdict(False, f"rank {rank} has {kib} KiB, and the join gave {done.stdout.split()}: {done.stderr[-300:]!r}")
verdict(True, "all ranks get NO_MEMORY")
