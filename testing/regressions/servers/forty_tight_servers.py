"""Forty servers, each on a disk of its own with room for `keep` + 1 checkpoints, one server's share, its copy of the catalog and
the reserve. With CONTROL=1 the disks have a fifth more."""
import os
import shutil
import sys
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import Cluster, Job, MiB, NAMES, NO_SPACE, OK, RELEASE, deal, kill_and_wait, layout, mounted, require, run, shim, verdict

SERVERS, NODES, KEEP, SAVES = 40, 4, 1, 40
SIZE = 512 * MiB
SHARE = (KEEP + 1) * 1.125 * SIZE / (SERVERS - 1)
CATALOG = SHARE / 64 + MiB / 4
ROOM = (SHARE + CATALOG + MiB) * 64 / 63 * (1.2 if os.environ.get("CONTROL") else 1)


def slow_down(cluster, numbers):
    for number in numbers:
        kill_and_wait(cluster.role("server")[number]["pid"])
    pace = {"LD_PRELOAD": str(shim(Path(__file__).with_name("paced_disk.c"))), "PACED_WHILE": __file__, "PACED_MB_A_SECOND": "2"}
    run(RELEASE / "sheaf", "up", cluster.dir, **cluster.env | pace)


def judge_saves(slower=()):
    """Saves one file again and again, with no fault. The servers of the numbers `slower` have disks that take 2 MB/s."""
    load = layout(deal(SIZE, 16384, NODES), SIZE)
    with ExitStack() as stack:
        disks = [stack.enter_context(mounted("-t", "tmpfs", "-o", f"size={int(ROOM)},mode=700", "tmpfs")) for _ in range(SERVERS)]
        cluster = stack.enter_context(Cluster(SERVERS, aggregators=0, flags=["--keep", KEEP, "--parity", 2], SHEAF_INTERFACE="lo"))
        run(RELEASE / "sheaf", "down", cluster.dir)
        for server, disk in zip(cluster.role("server"), disks, strict=True):
            folder = cluster.dir / server["dir"]
            run("cp", "-aT", folder, disk)
            shutil.rmtree(folder)
            folder.symlink_to(disk)
        cluster.up()
        if slower:
            slow_down(cluster, slower)

        job = stack.enter_context(Job(cluster, NODES, NODES))
        for number in range(1, SAVES + 1):
            save = job.save(load, "f", number)
            if save.status != OK:
                break
        require(save.status in (OK, NO_SPACE), f"save {number} gives {save}")
        verdict(save.status == OK, f"with no fault, save {number} gives {NAMES[save.status]} {save.error}")
