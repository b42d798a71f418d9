#!/usr/bin/env python3
"""Time a save, a restart, and a restart with a server and its disk gone, on every pattern.

    bench/scripts/restart.py target/release/sheaf /scratch [options for `sheaf bench`]

Each pattern gets a fresh cluster. The restarts are jobs of their own, and check every byte. The
last column is what still lacked redundancy afterwards, which shows that no repair had helped them.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

PATTERNS = dict.fromkeys(["cirrus", "records", "skewed", "holes", "mixed"], "2GiB")
PATTERNS |= dict.fromkeys(["tiny", "tiny8"], "128MiB")
REPEATS = 2


def sheaf(*words, check=True):
    return subprocess.run([sys.argv[1], *words], check=check, capture_output=True).stdout


def status(cluster):
    return json.loads(sheaf("status", "--json", "--cluster", cluster, check=False))


def measure(cluster, options):
    def first_call(*more):
        series = sheaf("bench", "--json", "--cluster", cluster, "--saves", "1", *options, *more)
        return f"{json.loads(series)['calls'][0]['seconds']:.2f}"

    saves = [first_call() for _ in range(REPEATS)]
    whole = [first_call("--read-only") for _ in range(REPEATS)]
    server = [each for each in status(cluster)["processes"] if each["role"] == "server"][3]
    os.kill(server["pid"], signal.SIGKILL)
    shutil.rmtree(server["dir"])
    gone = [first_call("--read-only") for _ in range(REPEATS)]
    degraded = status(cluster)["degraded_bytes"]
    return "save", *saves, "restart", *whole, "server gone", *gone, f"degraded {degraded >> 20} MiB"


for pattern, size in PATTERNS.items():
    with tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder:
        sheaf("up", folder, "--aggregators", "8")
        try:
            print(pattern, *measure(folder, ["--pattern", pattern, "--bytes", size, *sys.argv[3:]]))
        finally:
            sheaf("down", folder)
