#!/usr/bin/python3
"""Promises 19, 30 and 31: one etcd member may start from an empty disk, and no cluster file weakens what is stored. The host of a member is gone for good.
The operator gives that member another address in the cluster file, and starts it with an empty folder. The other two must go on serving.
It must also count again, so that the catalog outlasts the loss of another."""
import sys

sys.dont_write_bytecode = True
from moving import *


def kill_member(cluster, number):
    kill_and_wait(*descendants(int((cluster.dir / f"run/catalog-{number}.pid").read_text().split()[0])))


with Cluster(4, 0, "etcd") as cluster:
    require(save(cluster, 1).status == OK, "the first save failed")
    lost = cluster.role("catalog")[2]
    kill_member(cluster, 2)
    cluster.destroy(lost)
    require(save(cluster, 2).status == OK, "two members do not serve")
    move(cluster, lost)
    attempt(RELEASE / "sheaf", "up", cluster.dir)
    saved = save(cluster, 3)
    if saved.status != OK:
        verdict(False, f"the next job gets {NAMES[saved.status]}. {saved.error}")
    # A server keeps the catalog's addresses with which it has started.
    for server in cluster.role("server"):
        kill_and_wait(server["pid"])
    cluster.up()
    kill_member(cluster, 0)
    saved = save(cluster, 4)
    verdict(saved.status == OK, f"once another member is lost, a job gets {NAMES[saved.status]}. {saved.error}")
