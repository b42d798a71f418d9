#!/usr/bin/python3
"""Promises 19 and 23. One of three servers has a failing disk, which reads 4 MiB/s for 45 s. The others have 120 MiB free, which is less than
they would need to take over all its parts. A job saves 4 KB over a file of 400 MiB.
  CASE=own    (the default) one stripe on the failing disk has rotted. There is room to rebuild its part, so the save must succeed.
  CASE=other  nothing has rotted. Another job's save of 32 MiB, for which there is room, must succeed.
With CONTROL=1 the disk is not slow."""
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "outages"))
from by_hand import *

require_root("mount disks")
SIZE, CASE = 400 * MiB, os.environ.get("CASE", "own")
whole, part = layout(deal(SIZE, MiB, 2), SIZE), layout([[(0, 4096)], []], SIZE)
crawling = SCRATCH / "crawling"
cluster = Cluster(3, 1, LD_PRELOAD=str(shim(Path(__file__).with_name("crawling_reads.c"))), CRAWLING=str(crawling), ONLY_STRIPES_CRAWL="1")
disks = [cluster.dir / f"data/server-{server}" for server in range(3)]


def free():
    return [shutil.disk_usage(disk).free // MiB for disk in disks]


with ExitStack() as stack:
    for disk in disks:
        disk.mkdir(parents=True)
        run("mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", disk)
        stack.callback(attempt, "umount", "--lazy", disk)
    stack.enter_context(cluster)
    job, other = stack.enter_context(Job(cluster, 2)), stack.enter_context(Job(cluster, 1, 1))
    # The servers' first scrub must be over, or it would find the rot.
    time.sleep(6)
    require(job.save(whole, "f", 1).status == OK, "the first save failed")
    before = free()
    if CASE == "own":
        # Not the part that a confirmation samples, which is the first or the last.
        parts = sorted(path for path in found_in(disks[0], "*.sealed") if path.stat().st_size > 8 * MiB)
        with open(parts[len(parts) // 2], "r+b") as stored:
            was = os.fstat(stored.fileno())
            os.pwrite(stored.fileno(), b"rot" * 100, 5 * MiB + MiB // 2)
            os.utime(stored.fileno(), ns=(was.st_atime_ns, was.st_mtime_ns))
    if not os.environ.get("CONTROL"):
        crawling.touch()
    job.call("load", part), job.call("fill", 2)
    job.start("write", "f", 2)
    time.sleep(40)
    during = free()
    if CASE == "other":
        save = other.save(layout(deal(32 * MiB, MiB, 1), 32 * MiB), "g", 1)
    else:
        time.sleep(5)
    crawling.unlink(missing_ok=True)
    own = outcome_within(job, 120)
    require(own, "the partial save has no outcome")
    save = own if CASE == "own" else save
verdict(save.status == OK, f"the {CASE} save gives {named(save.status)} after {save.seconds} s {save.error}; MiB free: {before}, and after 40 s {during}")
