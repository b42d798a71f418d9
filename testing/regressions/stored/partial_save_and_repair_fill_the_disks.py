#!/usr/bin/python3
"""docs/deploy.md: servers can be retired under running jobs. Two of six servers are retired, and a job makes a small partial save while
the repair is moving the file. The disks have room for a second copy of the file, but not for a third. The control is the same job,
which rests until the servers are drained."""
import atexit
import shutil
import tempfile
from pathlib import Path

from changing import ClusterByHand, edit, retiring
from kit import OK, SCRATCH, Job, MiB, attempt, deal, eventually, found_in, layout, require, require_root, run, shim, verdict

SIZE, ROOM = 64 * MiB, 130 * MiB  # The file and its parity take 80 MiB, and a little more on four servers.
whole, part = layout(deal(SIZE, MiB, 2), SIZE), layout([[(0, 4096)], [(4096, 4096)]], SIZE)
paced_disk = shim(Path(__file__).resolve().parents[1] / "servers/paced_disk.c")
require_root("mount a disk")


def partial_save(is_during_repair):
    disk = Path(tempfile.mkdtemp(dir=SCRATCH))
    run("mount", "-t", "tmpfs", "-o", "size=300m,mode=755", "tmpfs", disk)
    atexit.register(attempt, "umount", "--lazy", disk)
    paced = disk / "paced"
    cluster = ClusterByHand(6, 1, LD_PRELOAD=str(paced_disk), PACED_WHILE=str(paced), PACED_MB_A_SECOND="1")
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster) as job:
        require(job.save(whole, "f", 1).status == OK and job.save(part, "f", 2).status == OK, "a first save failed")
        before = shutil.disk_usage(disk).used
        run("mount", "-o", f"remount,size={before + ROOM}", disk)
        if is_during_repair:
            paced.touch()
        edit(cluster, retiring(4, 5))
        if is_during_repair:
            # The repair has seconds to go then, and is so far ahead that it ends before the room does.
            require(eventually(lambda: shutil.disk_usage(disk).used > before + 50 * MiB, 120), "the repair did not get on")
        else:
            require(eventually(lambda: not found_in(cluster.dir, "data/server-[45]/*.sealed"), 120), "the control was not drained")
        return job.call("write", "f", 3)


require(partial_save(is_during_repair=False).status == OK, "the control failed")
saved = partial_save(is_during_repair=True)
verdict(saved.status == OK, f"the save gives {saved}")
