#!/usr/bin/python3
"""Rows 151 and 163: `sheaf up` starts only what has died, and etcd members that have their data are enough.

Three hosts each have a member and a server. After a power cut the operator runs `sheaf up /etc/sheaf` on each. No host has the
other members' folders, so each takes the catalog for lost, moves its own member's folder aside, and formats an empty one.
Two of the hosts have `ip_nonlocal_bind=1`, so that a bind to any address succeeds there. With CONTROL=1 that slip is left out.
"""

import atexit
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

if os.geteuid() == 0 and "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, attempt, descendants, eventually, image, kill_and_wait, require, require_root, run, send, verdict

require_root("make network namespaces")
SHEAF, ADDRESSES = RELEASE / "sheaf", ["10.9.0.1", "10.9.0.2", "10.9.0.3"]
site, roles = SCRATCH / "site", []


def make_host(number, address):
    """Gives the host's copy of the cluster's folder, and a prefix that runs a command there."""
    holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    atexit.register(holder.kill)
    holder.stdout.readline()
    there = ["nsenter", "--net", "--target", str(holder.pid)]
    run("ip", "link", "add", f"host{number}", "master", "hub", "up", "type", "veth", "peer", "eth0", "netns", holder.pid)
    run(*there, "sh", "-ec", f"ip link set lo up; ip address add {address}/24 dev eth0; ip link set eth0 up")
    run(*there, "sh", "-ec", f"echo {int(number > 0)} > /proc/sys/net/ipv4/ip_nonlocal_bind")
    return shutil.copytree(site, SCRATCH / f"host{number}"), there


def sheaf(*words):
    return attempt(SHEAF, *words, "--cluster", site)


def start_roles(*flags):
    for number, (folder, there) in enumerate(hosts):
        for role in ["catalog", *flags], ["server"]:
            with open(SCRATCH / f"{role[0]}{number}.log", "ab") as log:
                roles.append(subprocess.Popen([*there, SHEAF, *role, "--id", str(number), "--cluster", folder], stdout=log, stderr=log))
    require(eventually(lambda: sheaf("status").stdout.count(" up ") >= 6, 90), "the cluster does not start")


def stop_roles():
    while roles:
        role = roles.pop()
        send(role.pid, signal.SIGSTOP)
        kill_and_wait(*descendants(role.pid))
        role.wait()
    for folder, _ in hosts:
        attempt(SHEAF, "down", folder)


run("sh", "-ec", "ip link set lo up; ip link add hub address 02:00:00:00:00:01 up type bridge; ip address add 10.9.0.9/24 dev hub")
run(SHEAF, "init", site, "--data", "data", "--catalog", ",".join(ADDRESSES), "--servers", ",".join(ADDRESSES))
hosts = [make_host(number, address) for number, address in enumerate(ADDRESSES)]
atexit.register(stop_roles)
start_roles("--format")
(SCRATCH / "image").write_bytes(image(65536, 1))
require((saved := sheaf("import", SCRATCH / "image", "ocean")).returncode == 0, saved.stderr)
stop_roles()

if not os.environ.get("CONTROL"):
    with open(SCRATCH / "up.log", "ab") as log:
        roles += [subprocess.Popen([*there, SHEAF, "up", folder], stdout=log, stderr=log) for folder, there in hosts]
    while roles:
        roles[-1].wait(120)
        roles.pop()
    stop_roles()

start_roles()
listed = sheaf("ls", "ocean")
is_lost = "THE CATALOG HAS BEEN LOST" in listed.stderr
require(is_lost or listed.returncode == 0, listed.stderr)
moved = sum(any(folder.glob("data/catalog-*.old-*")) for folder, _ in hosts)
verdict(not is_lost and not moved, f"`sheaf up` has emptied {moved} sound members, and the catalog is {'lost' if is_lost else 'whole'}")
