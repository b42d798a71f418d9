#!/usr/bin/python3
"""Promise 33. Servers and etcd share a file system of 11 GiB, which checkpoints fill up to the reserve. A job then only reads, again and
again, a small checkpoint that has 120 KB of attributes. Reads and `sheaf rm` must go on working. With `control`, it has no attributes."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

require_root("mount a file system")
READS = 3000
RESERVE = 1280 * MiB
disk = SCRATCH / "disk"
disk.mkdir()
run("truncate", "-s", "11G", SCRATCH / "image")
run("mkfs.ext4", "-q", "-m0", SCRATCH / "image")
# Only room is at stake. With barriers, each of the reads' many syncs would also wait for the machine's own disk.
run("mount", "-o", "loop,nobarrier", SCRATCH / "image", disk)
atexit.register(attempt, "umount", "--lazy", disk)


def free():
    return shutil.disk_usage(disk).free


def import_small(cluster):
    notes = {} if "control" in sys.argv else {f"note{n}": "x" * 4000 for n in range(30)}
    arrays = {"a": {"dtype": "uint8", "order": "C", "shape": [4096], "offset": 0}}
    (SCRATCH / "in").write_bytes(image(4096, 1))
    (SCRATCH / "in.sheaf.json").write_text(json.dumps({"version": 1, "byte_order": "little", "arrays": arrays, "metadata": {}, "attributes": notes}))
    run(RELEASE / "sheaf", "import", SCRATCH / "in", "small", **cluster.env)


cluster = Cluster(servers=3, aggregators=0, catalog="etcd")
cluster.dir = disk / "cluster"
cluster.env["SHEAF_CLUSTER"] = str(cluster.dir / "cluster.toml")
with cluster, Job(cluster, 1, 1, patience=60) as job:
    import_small(cluster)
    # This stands for earlier checkpoints. It leaves the reserve, and room for the last few.
    run("fallocate", "-l", free() - RESERVE - 64 * MiB, disk / "earlier")
    big = layout([[(0, 16 * MiB)]], 16 * MiB)
    require(any(job.save(big, f"big{n}", 1).status == NO_SPACE for n in range(20)), "the disk does not fill")
    before, began = free(), time.time()
    job.call("load", layout([[(0, 4096)]], 4096))
    try:
        for reads in range(READS):
            outcome = job.call("read", "small", 0, 1)
            if outcome.status != OK or outcome.wrong:
                break
    except Hung:
        outcome = "no answer in 60 s"
    figure = f"after {reads + 1} reads in {time.time() - began:.0f} s, {free() // MiB} of {before // MiB} MiB are free"
    ended = sum(has_ended(member["pid"]) for member in cluster.role("catalog"))
    removal = cluster.sheaf("rm", "big0")
    holds = reads == READS - 1 and removal.returncode == 0 and not ended
    verdict(holds, f"{figure}, and {ended} members have ended. The last read: {outcome}. `sheaf rm`: {removal.stderr.strip() or 'works'}")
