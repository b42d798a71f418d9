#!/usr/bin/python3
"""Row 156: after a pause the mount holds an open file again if it is kept, and reads it even after `sheaf rm`.
A program has a file open through the mount. The operator gives each server its rack, and restarts them one at a time, as the guide says.
Later the mount is paused until its hold has lapsed. With CONTROL=1 the servers are restarted without a change to the cluster file."""
import atexit
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, Site, hosts
from kit import MiB, RELEASE, SCRATCH, attempt, eventually, found_in, image, require, require_root, verdict

require_root("mount")
SIZE = 32 * MiB


def is_held():
    return any(call["file"] == "ocean" for call in json.loads(file.sheaf("top", "--once", "--json").stdout)["calls"])


def is_reclaimed():
    return not found_in(site.dir, "data/*/*.sealed")


with Site() as site:
    servers = hosts("s", 4)
    file = site.file("all", "catalog", servers)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, servers)
    file.saves("ocean", 1, size=SIZE)
    point = SCRATCH / "mounted"
    point.mkdir()
    mount = subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | file.env)
    atexit.register(mount.kill)
    atexit.register(attempt, "umount", "--lazy", point)
    require(eventually((point / "ocean").exists, 60), "the mount does not start")
    # In a process of its own, since each child of this one would close the file, and wait for the paused mount.
    reader = subprocess.Popen(["sh", "-c", 'exec 3<"$0"; read line; cat <&3', point / "ocean"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    atexit.register(reader.kill)
    require(eventually(is_held, 60), "the mount takes no hold")

    if not CONTROL:
        site.file("all", "catalog", servers, lambda number: f'failure_domain = "rack{number}"')
    for number, host in enumerate(servers):
        site.stop(host)
        site.start(host, file, "server", "--id", number)
    mount.send_signal(signal.SIGSTOP)
    require(eventually(lambda: not is_held(), 150), "the hold does not lapse")
    mount.send_signal(signal.SIGCONT)
    eventually(is_held, 45)
    require(file.sheaf("rm", "ocean").returncode == 0, "the file cannot be removed")
    require(file.sheaf("purge", "--yes").returncode == 0, "the purge fails")
    # A hold that no server has confirmed lasts until the mount gives that try up.
    eventually(is_reclaimed, 70)
    read, errors = reader.communicate(b"\n", timeout=240)
    verdict(read == image(SIZE, 1), f"the reader gets {len(read)} bytes {errors.decode().strip()}")
