#!/usr/bin/python3
"""Promises 29 and 30. A cluster grows, saves, and loses its catalog. Its first servers have copies from before it grew, and were a
quorum then. `sheaf recover` must find the newest checkpoint. Arguments: the cases to run."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def save(seed):
    (SCRATCH / "in").write_bytes(image(2 * MiB, seed))
    require(eventually(lambda: cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, 60), "an import failed")


def edit(change):
    file = cluster.dir / "cluster.toml"
    file.with_suffix(".new").write_text(change(file.read_text()))
    file.with_suffix(".new").rename(file)


def add_servers(count, setting=""):
    """They take the port of the first one, which is reserved for the cluster, on other hosts."""
    servers = cluster.role("server")
    for number in range(len(servers), len(servers) + count):
        address = servers[0]["address"].replace("127.0.0.1:", f"127.0.0.{number + 1}:")
        edit(lambda text: f'{text}\n[[servers]]\nid = {number}\naddress = "{address}"\ndir = "data/server-{number}"\n{setting}')
    cluster.up()


def lose_the_catalog(meanwhile=lambda: None):
    cluster.sheaf("down", cluster.dir)
    meanwhile()
    shutil.rmtree(cluster.dir / "data/catalog-0")
    run(RELEASE / "sheaf", "up", cluster.dir)


def old_rack(is_put_back=True):
    """Three servers of four become one failure domain, and three are added. That domain then starts from disks from before."""
    folders, old = [cluster.dir / f"data/server-{number}" for number in range(3)], SCRATCH / new_name()

    def put_back():
        for folder in folders if is_put_back else []:
            shutil.rmtree(folder)
            (old / folder.name).rename(folder)

    cluster.sheaf("down", cluster.dir)
    old.mkdir()
    run("cp", "-a", *folders, old)
    edit(lambda text: re.sub(r'(dir = "data/server-[012]"\n)', r'\1failure_domain = "rack"\n', text))
    add_servers(3)
    has_changed = lambda: any("servers_changed" in read_or_empty(log) for log in found_in(cluster.dir, "log/*"))
    require(eventually(has_changed, 60), "the list of servers does not change")
    save(2)
    lose_the_catalog(put_back)
    return cluster.sheaf("recover")


def given_up():
    """Three servers of four are given up, and six are added. The three return. That looks like a restore, so it may ask which is meant."""
    add_servers(6, "retired = true\n")
    kill_and_wait(*[server["pid"] for server in cluster.role("server")[:3]])
    edit(lambda text: text.replace("retired = true\n", ""))
    recover = lambda: cluster.sheaf("recover", "--without", "0,1,2", SHEAF_LOG="info")
    require(eventually(lambda: "servers_changed" in recover().stderr, 60), "the list of servers does not change")
    save(2)
    lose_the_catalog()
    said = cluster.sheaf("recover")
    return recover() if said.returncode != 0 and "`--without 0,1,2`" in said.stderr else said


CASES = {"control": (4, lambda: old_rack(False)), "old_rack": (4, old_rack), "given_up": (4, given_up)}
found = {}
for name in sys.argv[1:] or ("old_rack", "given_up"):
    servers, case = CASES[name]
    with Cluster(servers=servers, aggregators=0) as cluster:
        cluster.flags = []
        save(1)
        said = case()
        require(said.returncode == 0, f"the recovery fails: {said.stderr}")
        is_read = cluster.sheaf("export", "f", SCRATCH / "out").returncode == 0
        seeds = [seed for seed in (1, 2) if is_read and (SCRATCH / "out").read_bytes() == image(2 * MiB, seed)]
        found[name] = seeds[0] if seeds else None
verdict(set(found.values()) == {2}, f"the newest of two saves that is read after the recovery: {found}")
