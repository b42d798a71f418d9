#!/usr/bin/env python3
"""Times a job's saves before, during and after the repair of another file, on one machine.

A server is replaced by an empty one, and the job starts once maintenance has begun to repair, so its
first save meets a repair that found the cluster idle. Each line lists `start+duration` in seconds.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from datetime import datetime
from pathlib import Path


def sheaf(*words):
    return subprocess.run([args.sheaf, *words], check=True, capture_output=True, text=True).stdout


def series():
    """When each save began, and how long it took. The file is removed afterwards."""
    command = [args.sheaf, "bench", "--bytes", args.bytes, "--saves=3", "--remove-between"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as job:
        lines = [(time.time(), line) for line in job.stderr]
    if job.returncode:
        raise SystemExit("".join(line for _, line in lines))
    sheaf("rm", "sheaf-bench")
    ends = [(end, float(line.split()[-2])) for end, line in lines if line.startswith("two-phase: save")]
    return [(end - seconds, seconds) for end, seconds in ends]


def replace_a_server():
    processes = json.loads(sheaf("status", "--json"))["processes"]
    victim = [process for process in processes if process["role"] == "server"][-1]
    os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(0.5)
    shutil.rmtree(victim["dir"])
    os.sync()
    sheaf("up", folder)


def await_event(event):
    """The time at which maintenance first logged this."""
    deadline = time.time() + 120
    while time.time() < deadline:
        for log in Path(folder, "log").glob("server-*.log"):
            for line in log.read_text().split("\n")[:-1]:
                if f'"event":"{event}"' in line:
                    return datetime.fromisoformat(json.loads(line)["timestamp"]).timestamp()
        time.sleep(0.05)
    raise SystemExit(f"no server logged {event}")


def show(name, spans, origin=None):
    origin = origin or spans[0][0]
    print(name, *(f"{start - origin:.2f}+{seconds:.3f}" for start, seconds in spans), flush=True)


def measure():
    sheaf("bench", "--file=old", "--bytes", args.old, "--saves=1")
    show("before", series())
    replace_a_server()
    began = await_event("degraded")
    show("during", series(), began)
    show("repair", [(began, await_event("repair") - began)])
    show("after", series())
    sheaf("verify", "old")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("dir", help="a folder on the disk to measure")
parser.add_argument("--sheaf", default="sheaf")
parser.add_argument("--old", default="5GiB", help="the size of the file that is repaired")
parser.add_argument("--bytes", default="1GiB", help="the size of a save")
args = parser.parse_args()
with tempfile.TemporaryDirectory(dir=args.dir) as folder:
    os.environ.update(SHEAF_CLUSTER=folder, SHEAF_LOG_FORMAT="json")
    sheaf("up", folder, "--aggregators=8")
    try:
        measure()
    finally:
        sheaf("down", folder)
