#!/usr/bin/env python3
"""What a restart of the whole catalog costs a cluster. The last line is the number of connections that it makes."""
import argparse
import os
import signal
import subprocess
import time

from rig import MB, RELEASE, Cluster, Job, counts, load, processor_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=200)
    options = parser.parse_args()
    with Cluster(options.servers) as cluster, Job(cluster, 1) as job:
        job.layout(MB)
        job.save("f", 1)
        servers = [pid for (role, _), pid in cluster.pids.items() if role == "server"]
        time.sleep(3)
        before = counts()["dials"]
        spent = sum(map(processor_seconds, servers))
        os.kill(cluster.pids["catalog", 0], signal.SIGKILL)
        time.sleep(0.2)
        # Not `sheaf up`, which dials every server itself.
        with subprocess.Popen([RELEASE / "sheaf", "catalog", "--id", "0"], env=os.environ | cluster.env, stderr=subprocess.DEVNULL) as new:
            try:
                seconds = job.save("f", 2).seconds
                time.sleep(5)
                dials = counts()["dials"] - before
                spent = sum(map(processor_seconds, servers)) - spent
                job.read("f", 1)
            finally:
                new.kill()
    print(f"{options.servers} servers: {dials} connections, {spent:.1f} processor s; the next save took {seconds:.1f} s; load {load()}")
    print(dials)


main()
