#!/usr/bin/python3
"""Promise 8. No disk is lost or restored. Two pairs of seven servers are down in turns while saves go on, so each pair waits for witnesses
of what it has missed, and the first is restarted meanwhile. Once all are back, nothing may be set aside, and expired objects must go."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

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
        aside = {file.parent.name for file in found_in(cluster.dir, "data/*/aside.*")}
    finally:
        for server in by_hand:
            server.kill(), server.wait()
verdict(is_reclaimed and not aside, f"{len(aside)} servers have set objects aside, and the first save is {'' if is_reclaimed else 'not '}reclaimed")
