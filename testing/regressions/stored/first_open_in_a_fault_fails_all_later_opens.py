#!/usr/bin/python3
"""Promises 13 and 27. A job's first open of a stored file meets a fault that passes: the cluster file is away, the folder gives EIO,
or there is no memory. A later save must work. In the controls the same faults strike the second open."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/stored")
from steps import *


def case(store, is_first, switch=lambda is_on: None, around=([], []), **settings):
    # The plain file has Open MPI load its own parts beforehand.
    before = [f"open a world new {'plain' if is_first else 'sheaf:other'}", "close a"]
    steps = [*before, "pause begin", *around[0], "open a world read sheaf:restart", *around[1], "pause end", "sleep 2",
             "open b world new sheaf:f => open"]
    with Steps(store, [*steps, "write_all b 0+ 100 x", "close b => close"], **settings) as job:
        for pause, is_on in ("begin", True), ("end", False):
            job.reach(pause)
            switch(is_on)
            job.go(pause)
        job.finish()
        is_saved = job.of("close") == [0, 0] and exported(store, "f") == "x*200"
        return "saved" if is_saved else f"the later open gave {job.of('open')}: {job.err().splitlines()[:1]}"


def cases(cluster, is_first):
    here, away = cluster.dir / "cluster.toml", cluster.dir / "away"
    folder = Folder()
    outage = Outage(folder, 5)
    found = {"cluster file": case(cluster, is_first, lambda is_on: here.rename(away) if is_on else away.rename(here)),
             "EIO": case(folder, is_first, outage.switch, **outage.settings),
             "memory": case(Folder(), is_first, around=(["tighten"], ["loosen"]))}
    cluster.sheaf("rm", "f")
    return found


with Cluster(servers=3, aggregators=1) as cluster:
    control, found = cases(cluster, False), cases(cluster, True)
require(set(control.values()) == {"saved"}, f"the controls gave {control}, and the cases {found}")
verdict(set(found.values()) == {"saved"}, found)
