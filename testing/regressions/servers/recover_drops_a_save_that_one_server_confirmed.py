#!/usr/bin/python3
"""Promise 29. Three of four servers lose touch with the catalog just before a commit. They are given up, and so the save succeeds.
The catalog is then lost, and the three return. `sheaf recover` must find that save, which only the fourth knows of,
or refuse and name the `--without` that does."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from operating import NEWEST, recover


def start(*words):
    by_hand.append(subprocess.Popen([RELEASE / "sheaf", *words], env=os.environ | cluster.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    return by_hand[-1]


def objects():
    return set(found_in(cluster.dir, "data/*/*.sealed"))


def is_cut():
    return bool(earlier and objects() - earlier)


def has_ended_once_given_up(save):
    cluster.sheaf("recover", "--without", "0,1,2")
    return save.poll() is not None


with Cluster(servers=4, aggregators=0) as cluster:
    by_hand, earlier, far = [], None, cluster.dir / "far.toml"
    catalog = cluster.role("catalog")[0]["address"]
    far.write_text((cluster.dir / "cluster.toml").read_text().replace(catalog, slow_relay(catalog, lambda: 1000 * is_cut())))
    try:
        kill_and_wait(*[server["pid"] for server in cluster.role("server")[:3]])
        for number in "012":
            start("server", "--id", number, "--cluster", far)
        require(eventually(lambda: all(one["up"] for one in cluster.status()["processes"]), 60), "a server does not start")
        (SCRATCH / "in").write_bytes(image(2 * MiB, 1))
        require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")
        earlier = objects()
        (SCRATCH / "in").write_bytes(image(2 * MiB, 2))
        save = start("import", SCRATCH / "in", "f")
        require(eventually(is_cut, 60), "the save seals nothing")
        require(eventually(lambda: has_ended_once_given_up(save), 60) and save.returncode == 0, "the save does not succeed")
    finally:
        for process in by_hand:
            process.kill(), process.wait()
    cluster.sheaf("down", cluster.dir)
    shutil.rmtree(cluster.dir / "data/catalog-0")
    run(RELEASE / "sheaf", "up", cluster.dir)
    said = recover(cluster, NEWEST)
    is_read = cluster.sheaf("export", "f", SCRATCH / "out").returncode == 0 and (SCRATCH / "out").read_bytes() == image(2 * MiB, 2)
verdict(is_read, f"{said} The last save can be read: {is_read}")
