#!/usr/bin/python3
"""Promise 24: a rank that is cut off for less than 20 s only delays its own job.
A rack with one of a job's two nodes and the first, third and fifth of ten servers is cut off for 14 s. Then the job's other node is, for 14 s.
In the control the rack has the first three servers.
All runs in a network namespace of its own, where a node's packets are known by its group."""
import os
import re
from concurrent.futures import ThreadPoolExecutor

from by_hand import *

require_root("give each node a group of its own")
if "IN_NAMESPACE" not in os.environ:
    shutil.rmtree(SCRATCH)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, __file__], os.environ | {"IN_NAMESPACE": "1"})

OUTAGE = 14
run("ip", "link", "set", "lo", "up")
load = layout(deal(MiB, 8192, 2), MiB)


def give_each_server_a_machine(cluster):
    addresses = [server["address"] for server in cluster.role("server")]
    run(RELEASE / "sheaf", "down", cluster.dir)
    file = cluster.dir / "cluster.toml"
    text = file.read_text()
    for number, address in enumerate(addresses):
        text = text.replace(f'"{address}"', f'"127.0.1.{number + 1}:{address.rsplit(":", 1)[1]}"')
    file.write_text(text)
    cluster.up()
    require(len({server["address"].split(":")[0] for server in cluster.role("server")}) == 10, "the servers have not moved")


def ports_of(job):
    listening = run("ss", "-Hltnp").splitlines()
    lines = [line for line in listening if any(f"pid={rank.pid}," in line for rank in job.ranks)]
    return ", ".join(re.search(r":(\d+) ", line)[1] for line in lines)


def save_beside_two_cuts(cluster, case, servers_in_rack):
    rack = ", ".join(f"127.0.1.{server}" for server in servers_in_rack)
    groups = [5000 + 2 * case + rank for rank in range(2)]
    table = f"inet cut{case}"
    with Job(cluster, ranks=2, nodes=2, wrap=lambda rank: ["setpriv", "--regid", groups[rank], "--clear-groups"]) as job:
        require(job.save(load, f"f{case}", 1).status == OK, "the first save failed")
        job.call("fill", 2)
        ports = ports_of(job)

        def cut(rule):
            rules = f"tcp dport {{ {ports} }} drop", f"tcp sport {{ {ports} }} drop", rule
            run("nft", f"flush table {table}; " + "; ".join(f"add rule {table} out {rule}" for rule in rules))

        run("nft", f"add table {table}; add chain {table} out {{ type filter hook output priority 0; }}")
        began = time.time()
        cut(f"meta skgid {groups[0]} ip daddr != {{ {rack} }} drop")
        job.start("write", f"f{case}", 2)
        time.sleep(OUTAGE)
        cut(f"meta skgid {groups[1]} drop")
        time.sleep(OUTAGE)
        run("nft", f"delete table {table}")
        require(time.time() - began < 2 * OUTAGE + 4, "the cuts lasted too long")
        return job.finish()


with Cluster(10, 1) as cluster, ThreadPoolExecutor() as pool:
    give_each_server_a_machine(cluster)
    control, found = pool.map(lambda *case: save_beside_two_cuts(cluster, *case), [1, 2], [(1, 2, 3), (1, 3, 5)])
require(control.status == OK, f"the control gave {control}")
verdict(found.status == OK, f"with servers 1, 3 and 5 in the rack the save gives {named(found.status)} after {found.seconds} s, "
        f"and with 1, 2 and 3 OK after {control.seconds} s. {found.error}")
