#!/usr/bin/python3
"""Rows 82 and 2: no commit counts on a server that has been replaced.

A server's host dies, and a new one gets its name and an empty folder, so no cluster file changes. The old host boots at another IP address.
As on many systems, its own name leads to itself there. It states the address that the catalog records, so it keeps its number, and
what is saved or repaired there puts stripes on its disk, where nobody looks. If it is switched off and one server is lost
before the next repair, so is the checkpoint. With CONTROL=1 the old host stays off, and another saves.
With COPIED=1 the new host gets a copy of the folder.
"""

import re
import shutil
import subprocess
from pathlib import Path
import os
import sys

if os.geteuid() == 0 and sys.argv[1:] != ["inside"]:
    os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, __file__, "inside"])

from by_hand import CONTROL, Job, MiB, OK, RELEASE, SCRATCH, Site, eventually, hosts, layout, new_name, read_or_empty, require, run, shown
from kit import require_root, verdict

require_root("make namespaces")
SERVERS, SIZE = hosts("server", 5), 32 * MiB


def names(own=None):
    """A file for /etc/hosts, on the host that is called `own`."""
    path = SCRATCH / new_name()
    path.write_text("".join(f"{'127.0.1.1' if host == own else '10.77.0.1'} {host}\n" for host in ["catalog", *SERVERS]))
    return path


with Site() as site:
    away = site.running["away"] = subprocess.Popen(["unshare", "--net", "--mount", "sleep", "600"])
    require(eventually(lambda: read_or_empty(Path(f"/proc/{away.pid}/comm")) == "sleep\n", 10), "the old host has no namespaces")
    there = ["nsenter", "--target", str(away.pid), "--net", "--mount"]
    set_up = "ip link set lo up; ip addr add 10.77.0.{}/24 dev wire; ip link set wire up; mount --bind {} /etc/hosts"
    run("ip", "link", "add", "name", "wire", "type", "veth", "peer", "name", "wire", "netns", away.pid)
    run("sh", "-ec", set_up.format(1, names()))
    file = site.file("real", "catalog", SERVERS)
    file.path.write_text(re.sub(r'127\.0\.0\.1(:\d+"\ndir = "data/(\w+))', r"\2\1", file.path.read_text()))
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    file.saves("ocean", 1)
    site.stop("server0")
    site.data("server0").rename(site.data("old"))
    if os.environ.get("COPIED"):
        shutil.copytree(site.data("old"), site.data("server0"))
    site.start_servers(file, SERVERS[:1])
    file.saves("ocean", 2, 3)

    if not CONTROL:
        run(*there, "sh", "-ec", set_up.format(2, names(own="server0")))
        run(*there, "mount", "--bind", site.data("old"), site.data("server0"))
        old = site.running["old"] = subprocess.Popen(
            [*there, RELEASE / "sheaf", "server", "--id", "0", "--cluster", file.path], stderr=subprocess.DEVNULL
        )
        eventually(lambda: old.poll() is not None, 15)
    with Job(file, 1, 1, wrap=lambda _: [] if CONTROL else there, SHEAF_INTERFACE="lo" if CONTROL else "wire") as job:
        saved = job.save(layout([[(0, SIZE)]], SIZE), "ocean", 4) if job.joined.status == OK else job.joined
        site.stop("server1", *["old"] * (not CONTROL))
    if saved.status != OK:
        require(not CONTROL, f"the save fails: {saved.error}")
        verdict(True, "the save on the old host is refused")
    restart = file.restart("ocean", SIZE)
verdict(
    (restart.status, restart.number, restart.wrong) == (OK, 4, 0),
    f"checkpoint 4 is saved, one server is lost, and a restart gets {shown(restart)}",
)
