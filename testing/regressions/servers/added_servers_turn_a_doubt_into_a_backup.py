#!/usr/bin/python3
"""Promise 8. No disk is lost or restored. Two pairs of six servers are down in turns, the first pair is restarted, and three servers are
added while the second is away. Only the second returns with an expired checkpoint, so only it may set anything aside, and a purge must free that.
The control adds two."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from operating import having_set_aside, is_purged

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
        end(0), start(0), end(1), start(1)
        file, added = cluster.dir / "cluster.toml", (6, 7) if IS_CONTROL else (6, 7, 8)
        text = file.read_text()
        for number in added:
            text += f'\n[[servers]]\nid = {number}\naddress = "{free_address()}"\ndir = "data/server-{number}"\nretired = true\n'
        (cluster.dir / "new").write_text(text), (cluster.dir / "new").rename(file)
        start(*added)
        (cluster.dir / "new").write_text(text.replace("retired = true\n", "")), (cluster.dir / "new").rename(file)
        time.sleep(20)
        start(4, 5), save(4)
        time.sleep(10)
        aside = having_set_aside(cluster)
        is_freed = is_purged(cluster)
    finally:
        for server in by_hand:
            server.kill(), server.wait()
verdict(aside == {4, 5} and is_freed, f"servers {sorted(aside)} have set objects aside. A purge frees them: {is_freed}")
