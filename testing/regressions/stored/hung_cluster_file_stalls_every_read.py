#!/usr/bin/python3
"""`CLUSTER_FILE_READ`: "a call must not hang because [the cluster file's file system] does". A job reads from four open files in turn.
Its copy of the cluster file begins to hang, which a FIFO stands for. The cluster is healthy, and the 80 reads need nothing from that file."""
import statistics

from changing import *

HANDLES, ROUNDS = "abcd", 20
with ClusterByHand(6, 0) as cluster:
    (SCRATCH / "in").write_bytes(b"o" * 32 * MiB)
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "the import failed")
    own = Path(shutil.copy(cluster.dir / "cluster.toml", cluster.dir / "job.toml"))
    opens = [step for h in HANDLES for step in (f"open {h} world read sheaf:f", f"read {h} 0 10")]
    reads = [f"read {h} {(n * 7 % 31) * MiB} 600000" for n in range(ROUNDS) for h in HANDLES]
    with Steps(cluster, [*opens, "pause hung", *reads, "pause read"], ranks=1, SHEAF_CLUSTER=own) as job:
        job.reach("hung")
        hang(own)
        job.go("hung")
        job.reach("read", 200)
        median = statistics.median(line["seconds"] for line in job.lines() if line["step"] > len(opens))
        threads = len(os.listdir(f"/proc/{job.lines()[0]['pid']}/task"))
        # This open fails unless the job is waiting to read the FIFO.
        os.close(os.open(own, os.O_WRONLY | os.O_NONBLOCK))
    # A read that waits for the cluster file takes 1 s, and one that does not takes milliseconds.
    is_well = median < 0.9 and threads < 40 and not job.failures()
    verdict(is_well, f"the median read took {median:.3f} s, the rank has {threads} threads, failures: {job.failures()}")
