#!/usr/bin/python3
"""Two of six servers are away for a save. Two others then die for good, the first two return, and saves go on. After
`sheaf recover --without` and a restart, expired objects must be freed. Only what the servers had at that command may be set aside.
Server 0 has a slow link to server 1 during that command, unless the argument is `near`."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def save(seed):
    (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")


def start(*numbers):
    for number in numbers:
        file = cluster.dir / ("far.toml" if number == 0 else "cluster.toml")
        by_hand.append(subprocess.Popen([RELEASE / "sheaf", "server", "--id", str(number), "--cluster", file], stderr=subprocess.DEVNULL))
        pids[number] = by_hand[-1].pid
    are_up = lambda: {one["id"] for one in cluster.status()["processes"] if one["role"] == "server" and one["up"]} >= set(numbers)
    require(eventually(are_up, 60), "a server does not start")


def end(*numbers):
    kill_and_wait(*[pids[number] for number in numbers])


def objects():
    return {file for file in found_in(cluster.dir, "data/server-[0-3]/*.sealed") if not file.name.startswith("aside.")}


with Cluster(servers=6, aggregators=0, flags=["--parity", 1]) as cluster:
    by_hand, pids, delay = [], dict(enumerate(server["pid"] for server in cluster.role("server"))), 0
    address = cluster.role("server")[1]["address"]
    (cluster.dir / "far.toml").write_text((cluster.dir / "cluster.toml").read_text().replace(address, slow_relay(address, lambda: delay)))
    try:
        save(1), end(0, 1), save(2)
        end(4, 5), start(0, 1), save(3)
        delay = 0 if sys.argv[1:] == ["near"] else 0.4
        require(cluster.sheaf("recover", "--without", "4,5").returncode == 0, "the recovery failed")
        delay = 0
        marks = lambda: set(found_in(cluster.dir, "data/server-*/aside.*.keep"))
        earlier_marks = marks()
        end(0), start(0), end(1), start(1)
        save(4)
        expiring = objects()
        save(5), save(6)
        eventually(lambda: not objects() & expiring, 45)
        left = objects() & expiring | marks() - earlier_marks
    finally:
        for server in by_hand:
            server.kill(), server.wait()
verdict(not left, f"{len({file.parent for file in left})} servers free nothing")
