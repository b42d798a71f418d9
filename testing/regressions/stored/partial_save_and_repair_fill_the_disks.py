#!/usr/bin/python3
"""docs/deploy.md: servers can be retired under running jobs. A job makes one small partial save after another, while two of six servers
are retired. The disks have room for a second copy of the file, but not for a third. The control is the same job, which rests until
the servers are drained."""
from changing import *

SIZE, ROOM = 64 * MiB, 130 * MiB  # The file and its parity take 80 MiB, and a little more on four servers.
whole, part = layout(deal(SIZE, MiB, 2), SIZE), layout([[(0, 4096)], [(4096, 4096)]], SIZE)
require_root("mount a disk")


def failed_saves(keeps_saving):
    disk = Path(tempfile.mkdtemp(dir=SCRATCH))
    run("mount", "-t", "tmpfs", "-o", "size=300m,mode=755", "tmpfs", disk)
    atexit.register(attempt, "umount", "--lazy", disk)
    cluster = ClusterByHand(6, 1)
    cluster.dir = disk / "cluster"
    cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
    with cluster, Job(cluster) as job:
        require(job.save(whole, "f", 1).status == OK and job.save(part, "f", 2).status == OK, "a first save failed")
        run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + ROOM}", disk)
        is_drained = lambda: not found_in(cluster.dir, "data/server-[45]/*.sealed")
        edit(cluster, retiring(4, 5))
        require(keeps_saving or eventually(is_drained, 120), "the control was not drained")
        outcomes, deadline = [job.call("write", "f", 3)], time.time() + 30
        while not is_drained() and time.time() < deadline:
            time.sleep(0.5)
            outcomes.append(job.call("write", "f", 3 + len(outcomes)))
        return [outcome for outcome in outcomes if outcome.status != OK]


require(not failed_saves(keeps_saving=False), "the control failed")
# The save and the repair must move the file at the same time, which they do in about half of all tries.
failed = next(filter(None, (failed_saves(keeps_saving=True) for _ in range(5))), [])
verdict(not failed, f"{len(failed)} saves failed {failed[:1]}")
