"""Saves beside a stranger's connections, which idle.c makes. The script that imports this moves to a network namespace of its own."""
import os
import re
import subprocess
import sys
import time

from common import HERE, STRANGER, as_user, small_load
from kit import OK, Cluster, Folder, Job, compiled, require, require_root, run, verdict

require_root("play other users")
if "IN_NAMESPACE" not in os.environ:
    inner = subprocess.run(["unshare", "--net", sys.executable, sys.argv[0]], env=os.environ | {"IN_NAMESPACE": "1"})
    sys.exit(inner.returncode)
run("ip", "link", "set", "lo", "up")
idle, load = compiled(HERE / "idle.c"), small_load()


def save_in_a_crowd(job, pids, connections, message):
    lines = [line for line in run("ss", "-ltnpH").splitlines() if any(f"pid={pid}," in line for pid in pids)]
    ports = [re.search(r":(\d+) ", line)[1] for line in lines]
    require(ports, "nothing listens")
    crowd = [subprocess.Popen(["prlimit", "--nofile=8192", *as_user(STRANGER), idle, port, str(connections), "70", *message],
                              stdout=subprocess.PIPE) for port in ports]
    try:
        require(all(process.stdout.readline() for process in crowd), "the stranger cannot connect")
        time.sleep(2)
        return job.save(load, f"sea{connections}", 1)
    finally:
        for process in crowd:
            process.kill()
            process.wait()


def in_folder(connections, *message):
    with Job(Folder()) as job:
        return save_in_a_crowd(job, [rank.pid for rank in job.ranks], connections, message)


def on_servers(connections, *message):
    with Cluster(servers=3, aggregators=0) as cluster, Job(cluster) as job:
        return save_in_a_crowd(job, [server["pid"] for server in cluster.role("server")], connections, message)


def judge(*message):
    """`message` is the file that each connection sends, if any."""
    require(in_folder(10, *message).status == on_servers(10, *message).status == OK, "a save fails beside ten connections")
    outcomes = {"in a folder": in_folder(5000, *message), "on servers": on_servers(5000, *message)}
    verdict(all(outcome.status == OK for outcome in outcomes.values()),
            "; ".join(f"{where}: status {it.status} after {it.seconds} s {it.error[:60]}" for where, it in outcomes.items()))
