#!/usr/bin/python3
"""Two of six servers are away for a save. Two others then die for good, the first two return, and saves go on. After
`sheaf recover --without` and a restart, expired objects must be freed. In the control one of the dead servers returns."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

IS_CONTROL = sys.argv[1:] == ["control"]


def save(seed):
    (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")


def start(*numbers):
    for number in numbers:
        command = [RELEASE / "sheaf", "server", "--id", str(number), "--cluster", cluster.dir / "cluster.toml"]
        by_hand.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        pids[number] = by_hand[-1].pid
    time.sleep(3)


def end(*numbers):
    kill_and_wait(*[pids[number] for number in numbers])


with Cluster(servers=6, aggregators=0, flags=["--parity", 1]) as cluster:
    by_hand, pids = [], dict(enumerate(server["pid"] for server in cluster.role("server")))
    try:
        save(1), end(0, 1), save(2)
        end(4, 5), start(0, 1), save(3)
        require(cluster.sheaf("recover", "--without", "4,5").returncode == 0, "the recovery failed")
        end(0), start(0), end(1), start(1)
        if IS_CONTROL:
            start(4)
        objects = found_in(cluster.dir, "data/server-[0-3]/*.sealed")
        save(4), save(5), save(6)
        eventually(lambda: not any(file.exists() for file in objects), 45)
        left = {file.parent.name for file in objects if file.exists()}
    finally:
        for server in by_hand:
            server.kill(), server.wait()
verdict(not left, f"{len(left)} servers free nothing")
