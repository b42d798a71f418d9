#!/usr/bin/env python3
"""Times a save and a restart with one server paused, and with its disk hung.

usage: hung_disks.py SHEAF SCRATCH, where SHEAF is a debug build: only that can be told to hang.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SHEAF, SCRATCH = sys.argv[1:]
FAULTS = ["none", "paused", "hang", "hang-sync", "hang-read"]
CALLS = ["restart", "save", "save, another dead"]
REPEATS = 3


def measure(call, fault):
    """The seconds that the command takes, on a cluster of its own."""
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        environment = {**os.environ, "SHEAF_CLUSTER": f"{folder}/cluster.toml"}

        def sheaf(*arguments):
            options = {"cwd": folder, "env": environment, "capture_output": True, "check": True}
            return subprocess.run([SHEAF, *arguments], **options).stdout

        data = os.urandom(40 << 20)
        Path(folder, "in").write_bytes(data)
        sheaf("up", ".")
        try:
            sheaf("import", "in", "first")
            processes = json.loads(sheaf("status", "--json"))["processes"]
            servers = [process for process in processes if process["role"] == "server"]
            if call == "save, another dead":
                os.kill(servers[7]["pid"], signal.SIGKILL)
            if fault == "paused":
                os.kill(servers[3]["pid"], signal.SIGSTOP)
            marker = Path(folder, servers[3]["dir"], f"fault.{fault}")
            marker.touch()
            began = time.monotonic()
            sheaf(*(["export", "first", "out"] if call == "restart" else ["import", "in", "second"]))
            seconds = time.monotonic() - began
            assert call != "restart" or Path(folder, "out").read_bytes() == data
            marker.unlink()
            os.kill(servers[3]["pid"], signal.SIGCONT)
            return seconds
        finally:
            sheaf("down", ".")


for call in CALLS:
    with ThreadPoolExecutor(len(FAULTS)) as pool:
        rows = pool.map(lambda fault: [measure(call, fault) for _ in range(REPEATS)], FAULTS)
        for fault, row in zip(FAULTS, rows):
            print(f"{call:20}{fault:11}", *(f"{seconds:5.2f}" for seconds in row), flush=True)
