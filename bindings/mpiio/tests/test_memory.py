"""Ranks that move bytes in separate calls share their node's memory, and never wait for it in vain."""

import itertools
import os
import re
import select
import signal
import sys
import time
from contextlib import contextmanager
from pathlib import Path

from rig import TIMEOUT, Rig, library, sockets_of

MB = 10**6
PLACES = 4


def sizes(process, file):
    """The sizes in /proc/PROCESS/FILE, in bytes, by name."""
    text = Path(f"/proc/{process}/{file}").read_text()
    return {name: int(kib) << 10 for name, kib in re.findall(r"(\w+):\s*(\d+) kB", text)}


def layer_size(process):
    """All the bytes that a process maps of the library, whether or not they are resident."""
    maps = Path(f"/proc/{process}/maps").read_text()
    mappings = re.findall(rf"^(\w+)-(\w+) r.*{library('openmpi').name}$", maps, re.MULTILINE)
    assert mappings, maps
    return sum(int(end, 16) - int(start, 16) for start, end in mappings)


def is_stopped(process):
    try:
        threads = Path(f"/proc/{process}/task").glob("*/stat")
        return all(") T " in thread.read_text() for thread in threads)
    except OSError:
        return False


@contextmanager
def stopped(ids):
    try:
        for process in ids:
            os.kill(process, signal.SIGSTOP)
        deadline = time.monotonic() + TIMEOUT
        for process in ids:
            while Path(f"/proc/{process}/exe").exists() and not is_stopped(process):
                assert time.monotonic() < deadline, f"process {process} did not stop"
                time.sleep(0.001)
        yield
    finally:
        for process in ids:
            os.kill(process, signal.SIGCONT)


def measure(ids, samples=True):
    """Three figures for the ranks of one node.

    The first is their sum of proportional set sizes now, if it `samples` that. The kernel keeps no peak of it, so the
    second is the sum of their private peaks since the last call. The third is of resident peaks.

    Those sums also add peaks that came in turn. So the ranks stay stopped while the first figure is read, which is slow.
    """
    # A peak between the reading and the reset would be lost.
    with stopped(ids):
        proportional = sum(sizes(process, "smaps_rollup")["Pss"] for process in ids if samples)
        each = [sizes(process, "status") for process in ids]
        for process in ids:
            Path(f"/proc/{process}/clear_refs").write_text("5")
    resident = sum(status["VmHWM"] for status in each)
    shared = sum(status["RssFile"] + status["RssShmem"] for status in each)
    return proportional, resident - shared, resident


def holds_a_place(process):
    return any(row[-1].startswith("@sheaf/place-") for row in sockets_of(process, "unix"))


class Crowd(Rig):
    def setUp(self):
        super().setUp()
        self.client = self.compile("mpicc.openmpi", "crowd.c")

    def gather(self, ranks, mebibytes, how="alone", nodes=1):
        """A job that is ready to start, and its processes."""
        job = self.launch("openmpi", ranks, self.client, how, mebibytes, nodes=nodes)
        ids = [int(word) for word in job.read_line().split()]
        self.assertEqual(len(ids), ranks)
        return job, ids

    def release(self, job):
        job.stdin.write("\n")
        job.stdin.flush()

    def footprint(self, ranks, mebibytes, how):
        """The most that the library takes on a node, and the limit on that."""
        job, ids = self.gather(ranks, mebibytes, how)
        # The first measurement only forgets the peaks of starting MPI.
        measure(ids)
        before = peak = measure(ids)
        self.release(job)
        deadline, is_done = time.monotonic() + TIMEOUT, False
        samples = itertools.cycle([True, False, False, False, False])
        while not is_done:
            self.assertLess(time.monotonic(), deadline)
            is_done = select.select([job.stdout], [], [], 0.02)[0]
            peak = list(map(max, peak, measure(ids, next(samples))))
        self.assertEqual(job.read_line(), "done\n")
        sampled, private, resident = (most - least for most, least in zip(peak, before))
        aggregator = 0 if self.aggregators else 256
        bound, limit = private + layer_size(ids[0]), (128 + aggregator + 4 * ranks) * MB
        self.finish(job)
        print(
            f"proportional: {sampled // MB} MB sampled, {bound // MB} MB from peaks, of "
            f"{limit // MB} MB; sum of resident sizes: {resident // MB} MB",
            file=sys.stderr,
        )
        return max(sampled, bound), limit

    def stays_within_the_limit(self, ranks, mebibytes, how):
        self.assertLessEqual(*self.footprint(ranks, mebibytes, how))


class MemoryOfHeldWrites(Crowd):
    """In a folder these calls need no aggregator, so the limit has nothing for one."""

    folder_format = "segments"

    def test_large_collective_calls_stay_within_the_limit(self):
        self.stays_within_the_limit(32, 16, "pairs")

    def test_hundreds_of_files_that_hold_writes_stay_within_the_limit(self):
        self.stays_within_the_limit(2, 1, "held")


class Memory(Crowd):
    def test_a_short_peak_is_seen(self):
        self.assertGreater(*self.footprint(1, 150 if self.aggregators else 400, "spike"))

    def test_a_node_of_independent_ranks_stays_within_the_limit(self):
        self.stays_within_the_limit(32, 12, "alone")

    def test_a_node_of_ranks_that_each_save_alone_stays_within_the_limit(self):
        self.stays_within_the_limit(32, 4, "scatter")

    def test_a_node_with_many_files_open_at_once_stays_within_the_limit(self):
        self.stays_within_the_limit(32, 2, "files")

    def test_a_node_with_hundreds_of_files_that_have_had_a_save_stays_within_the_limit(self):
        self.stays_within_the_limit(2, 3, "saved")

    def test_a_node_with_many_collective_calls_at_once_stays_within_the_limit(self):
        self.stays_within_the_limit(32, 64, "pairs")

    def test_collective_calls_that_need_places_on_the_same_nodes_all_end(self):
        # A call of less than 16 MiB a rank is not a save, and needs no place.
        job, _ = self.gather(24, 16, "pairs", nodes=3)
        self.finish(job)
        self.assertEqual(self.checkpoints(), {f"pair-{pair}": [1] for pair in range(12)})

    def pause_in_a_call(self):
        """Gives a process that is paused while its bytes are being copied."""
        job, [process] = self.gather(1, 3, "scatter")
        self.addCleanup(os.kill, process, signal.SIGKILL)
        (self.dir / f"{process}.RankCopying").write_text("stop")
        self.release(job)
        stat = Path(f"/proc/{process}/stat")
        self.eventually("it was paused", lambda: ") T " in stat.read_text())
        return process

    def test_paused_holders_of_all_the_places_hold_nobody_up_for_good(self):
        # These jobs share their places, as the ranks of one do, but none needs another.
        self.env.update(SHEAF_JOB="crowd", SHEAF_TRAPS=str(self.dir))
        for _ in range(PLACES):
            self.assertTrue(holds_a_place(self.pause_in_a_call()))
        # A place stands for the buffers of a large call. No more are made, however many are paused.
        self.assertFalse(holds_a_place(self.pause_in_a_call()))
        job, _ = self.gather(1, 3, "scatter")
        self.release(job)
        self.finish(job)
        self.assertEqual(self.checkpoints(), {"scattered-0": [1]})
