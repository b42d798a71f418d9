#!/usr/bin/python3
"""Promise 24, and `CLUSTER_FILE_READ`: "a call must not hang because [the cluster file's file system] does". The job's cluster file has host
names, and begins to hang, which a FIFO stands for. The job reads on. Then two servers are restarted in turn, and it reads again."""
from changing import *

HANDLES, ROUNDS = "abcd", 18
with ClusterByHand(6, 0) as cluster:
    (SCRATCH / "in").write_bytes(b"o" * 32 * MiB)
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "the import failed")
    own = cluster.dir / "job.toml"
    own.write_text((cluster.dir / "cluster.toml").read_text().replace("127.0.0.1", "localhost"))
    opens = [step for h in HANDLES for step in (f"open {h} world read sheaf:f", f"read {h} 0 10")]
    reads = [f"read {h} {(n * 7 % 31) * MiB} 600000" for n in range(ROUNDS) for h in HANDLES]
    with Steps(cluster, [*opens, "pause hung", *reads, "pause read", f"read a 0 {32 * MiB} => last", "pause done"], ranks=1, SHEAF_CLUSTER=own) as job:
        job.reach("hung")
        hang(own)
        job.go("hung")
        job.reach("read", 200)
        for server in 2, 3:
            cluster.kill("server", server), cluster.start("server", server)
            require(eventually(lambda: cluster.is_up("server", server), 60), "a server did not start")
            time.sleep(3)
        job.go("read")
        eventually(lambda: job.of("last"), 100)
    verdict(job.of("last") == [0], f"all servers are up, and the read gives {job.of('last')} after {job.of('last', 'seconds')} s {job.err()[-300:]}")
