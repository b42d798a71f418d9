#!/usr/bin/python3
"""Promise 8. No disk is lost or restored. Two pairs of seven servers are down in turns while saves go on, so no quorum has run without a
break when they return. They must set their objects aside, and the other three nothing. After a purge, expired objects must be gone."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from operating import having_set_aside, is_purged

FIRST, SECOND = (0, 1), (5, 6)


def save(seed):
    (SCRATCH / "in").write_bytes(image(8 * MiB, seed))
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")


def start(pair):
    """Returns once both have followed the catalog."""
    copy = lambda number: [file.read_bytes() for file in sorted(folders[number].glob("catalog.[01]"))]
    for number in pair:
        former = copy(number)
        command = [RELEASE / "sheaf", "server", "--id", str(number), "--cluster", cluster.dir / "cluster.toml"]
        by_hand.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        pids[number] = by_hand[-1].pid
        require(eventually(lambda: copy(number) != former, 60), "a server does not follow the catalog")


def end(pair):
    kill_and_wait(*[pids[number] for number in pair])


with Cluster(servers=7, aggregators=0, flags=["--parity", 1]) as cluster:
    folders, by_hand = sorted(found_in(cluster.dir, "data/server-*")), []
    pids = [server["pid"] for server in cluster.role("server")]
    try:
        save(1)
        objects = [file for folder in folders for file in folder.glob("*.sealed")]
        require(objects, "the first save has no objects")
        end(FIRST), save(2)
        end(SECOND), start(FIRST), save(3)
        end(FIRST), start(SECOND), save(4)
        start(FIRST), save(5)
        is_reclaimed = eventually(lambda: not any(file.exists() for file in objects), 180)
        aside = having_set_aside(cluster)
        is_freed = is_purged(cluster)
    finally:
        for server in by_hand:
            server.kill(), server.wait()
is_gone = is_reclaimed and is_freed
verdict(is_gone and aside == {*FIRST, *SECOND}, f"servers {sorted(aside)} have set objects aside. The first save is gone after a purge: {is_gone}")
