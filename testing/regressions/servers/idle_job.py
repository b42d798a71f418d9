"""A job computes while others fill the catalog. The maintenance server's clock jumps, to save waiting for ten minutes."""
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

HERE = Path(__file__).resolve().parent
JOBS = 300


def maintenance_server(cluster):
    def took_over_at(server):
        log = (cluster.dir / f"log/server-{server['id']}.log").read_text()
        return max(re.findall(r"^(\S+).*maintenance_owner", log, re.M), default="")

    return max(cluster.role("server"), key=took_over_at)


def save_after_computing(last_call):
    """The outcome of a live job's save. Since its `last_call`, 300 jobs have read 130 KB of attributes and not left."""
    saver, reader = client(HERE / "many_files.c"), client(HERE / "never_leaves.c")
    load = layout(deal(MiB, 8192, 2), MiB)
    with Cluster(2, 1, LD_PRELOAD=str(shim(HERE / "clock_shim.c")), CLOCK_JUMPS=str(SCRATCH)) as cluster:
        del cluster.env["LD_PRELOAD"]

        def alone(name, *command):
            return attempt(*command, SHEAF_JOB=name, SHEAF_RANK="0", SHEAF_SIZE="1", **cluster.env).returncode

        require(alone("saver", saver, 0, 2, 1, 130_000) == OK, "the saves failed")
        with Job(cluster, ranks=2) as job:
            require(job.save(load, "f", 1).status == OK and last_call(job), "the job's first calls failed")
            with ThreadPoolExecutor(4) as pool:
                require(not any(pool.map(lambda n: alone(f"reader-{n}", reader, "member-0"), range(JOBS))), "a reader failed")
            # After the first jump maintenance looks at the records, and after the second they are old enough.
            with open(SCRATCH / str(maintenance_server(cluster)["pid"]), "ab", buffering=0) as jump:
                for seconds in 70, 660:
                    jump.write(bytes(seconds))
                    time.sleep(12)
            return job.save(load, "f", 2)
