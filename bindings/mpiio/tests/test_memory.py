"""Ranks that move bytes by themselves share their node's memory, and never wait for it in vain."""

import os
import re
import signal
import time
from contextlib import suppress
from pathlib import Path

from rig import PATIENCE, Rig

MB = 10**6
PLACES = 4


def private_memory(ids):
    """Of some processes together. Their code is left out, since a node has one copy of it."""
    total = 0
    for process in ids:
        with suppress(OSError):
            status = Path(f"/proc/{process}/status").read_text()
            total += sum(int(kib) << 10 for kib in re.findall(r"RssAnon:\s*(\d+)", status))
    return total


def holds_a_place(process):
    opened = {os.readlink(link) for link in Path(f"/proc/{process}/fd").iterdir()}
    inodes = re.findall(r"(\d+) @sheaf/place-", Path("/proc/net/unix").read_text())
    return any(f"socket:[{inode}]" in opened for inode in inodes)


class Memory(Rig):
    def setUp(self):
        super().setUp()
        self.client = self.compile("mpicc.openmpi", "crowd.c")

    def gather(self, ranks, mebibytes):
        """A job on one node that is ready to start, and its processes."""
        job = self.launch("openmpi", ranks, self.client, mebibytes, nodes=1)
        ids = [int(word) for word in job.stdout.readline().split()]
        self.assertEqual(len(ids), ranks)
        return job, ids

    def release(self, job):
        job.stdin.write("\n")
        job.stdin.flush()

    def test_a_node_of_independent_ranks_stays_within_the_limit(self):
        ranks = 32
        job, ids = self.gather(ranks, 12)
        before = peak = private_memory(ids)
        self.release(job)
        deadline = time.monotonic() + PATIENCE
        while job.poll() is None and time.monotonic() < deadline:
            peak = max(peak, private_memory(ids))
            time.sleep(0.02)
        self.finish(job)
        self.assertLess(peak - before, (128 + 4 * ranks) * MB)

    def test_paused_holders_of_all_the_places_hold_nobody_up_for_good(self):
        # These jobs share their places, as the ranks of one do, but none needs another.
        self.env.update(SHEAF_JOB="crowd", SHEAF_TRAPS=str(self.dir))
        for _ in range(PLACES):
            job, [holder] = self.gather(1, 3)
            self.addCleanup(os.kill, holder, signal.SIGKILL)
            (self.dir / f"{holder}.RankCopying").write_text("stop")
            self.release(job)
            stat = Path(f"/proc/{holder}/stat")
            self.eventually("it was paused", lambda: ") T " in stat.read_text())
            self.assertTrue(holds_a_place(holder))
        job, _ = self.gather(1, 3)
        self.release(job)
        self.finish(job)
        self.assertEqual(self.checkpoints(), {"common": [1], "own-0": [1]})
