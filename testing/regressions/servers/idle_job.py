"""A job computes while others fill the catalog. The maintenance server's clock jumps, to save waiting for ten minutes."""
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

HERE = Path(__file__).resolve().parent
JOBS = 300
# So many more fit in the catalog only if maintenance has forgotten some of those.
LATER_JOBS = 230


def maintenance_server(cluster):
    def took_over_at(server):
        log = (cluster.dir / f"log/server-{server['id']}.log").read_text()
        return max(re.findall(r"^(\S+).*maintenance_owner", log, re.M), default="")

    return max(cluster.role("server"), key=took_over_at)


def save_after_computing(file):
    """The status of a live job's save. Since it loaded `file`, 300 jobs have each left a record of 130 KB.
    member-0 has as many bytes of attributes, and member-1 has hardly any."""
    saver, reader, live = (client(HERE / name) for name in ("many_files.c", "never_leaves.c", "loads_and_computes.c"))
    with Cluster(2, 1, LD_PRELOAD=str(shim(HERE / "clock_shim.c")), CLOCK_JUMPS=str(SCRATCH)) as cluster:
        del cluster.env["LD_PRELOAD"]
        one_rank = cluster.env | {"SHEAF_RANK": "0", "SHEAF_SIZE": "1"}

        def alone(name, *command):
            return attempt(*command, SHEAF_JOB=name, **one_rank).returncode

        def leave_records(numbers):
            with ThreadPoolExecutor(4) as pool:
                return max(pool.map(lambda number: alone(f"reader-{number}", reader, 130_000), numbers))

        require(alone("large", saver, 0, 1, 1, 130_000) == alone("small", saver, 1, 1, 1, 1) == OK, "the saves failed")
        env = os.environ | one_rank | {"SHEAF_JOB": "the-live-job"}
        with subprocess.Popen([live, file], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=env) as job:
            require(job.stdout.readline(), "the live job's load failed")
            require(leave_records(range(JOBS)) == OK, "a job left no long record")
            # After the first jump maintenance looks at the records, and after the second they are old enough.
            with open(SCRATCH / str(maintenance_server(cluster)["pid"]), "ab", buffering=0) as jump:
                for seconds in 70, 660:
                    jump.write(bytes(seconds))
                    time.sleep(12)
            require(leave_records(range(JOBS, JOBS + LATER_JOBS)) == OK, "maintenance has forgotten no job")
        return NAMES[job.returncode]
