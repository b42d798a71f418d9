#!/usr/bin/python3
"""Promise 23: one job's trouble does not fail another job's call.
The servers have room for `keep` + 1 checkpoints, as docs/deploy.md asks, and a little more. A job is killed, all ranks at once,
when it has written most of a save. Its restart reads the newest checkpoint, and saves. That must not get SHEAF_NO_SPACE
for the room that the dead save takes. With CONTROL=1 the first job is killed before it begins that save."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *

SIZE = 48 * MiB  # 72 with parity, on four servers
load = layout(deal(SIZE, MiB, 2), SIZE)
held = SCRATCH / "held"

with mounted("-t", "tmpfs", "-o", "size=200m", "tmpfs") as disk:
    cluster = Cluster(servers=4, aggregators=0, flags=["--keep", 1], HELD_SEAL=str(held),
                      LD_PRELOAD=str(shim(Path(__file__).with_name("held_seal.c"))))
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")

    def stored(kind):
        total = 0
        for path in found_in(cluster.dir, f"data/server-*/*.{kind}"):
            with suppress(OSError):
                total += path.stat().st_size
        return total

    with cluster:
        with Job(cluster, 2, SHEAF_JOB="model") as job:
            for number in 1, 2, 3:
                require(job.save(load, "f", number).status == OK, "the disks have no room for a series of saves")
            require(eventually(lambda: stored("sealed") < 80 * MiB, 30), "the expired checkpoint was not reclaimed")
            if not os.environ.get("CONTROL"):
                job.call("fill", 4)
                # This only keeps the save from its commit until it is killed.
                held.touch()
                job.start("write", "f", 4)
                require(eventually(lambda: stored("open") >= 60 * MiB, 30), "the save was not caught before its sync")
                require(eventually(lambda: any(SCRATCH.glob("held_seal.c.marks/fired *")), 30), "no sync was held")
        held.unlink(missing_ok=True)

        with Job(cluster, 2, SHEAF_JOB="model") as job:
            read = job.read(load, "f")
            require(read[:3] == (OK, 3, 0), f"the restart has read {read}")
            save = job.save(load, "f", 4)
            later = ""
            if save.status != OK:
                time.sleep(25)
                later = f"; 25 s later the same save gives {NAMES[job.save(load, 'f', 4).status]}"
        verdict(save.status == OK, f"the restart's save gives {NAMES[save.status]} after {save.seconds} s{later}")
