#!/usr/bin/python3
"""Another user has no say in a job. He holds the name of a node's leader and the next ones too, in each way in which a socket can be useless:
it is his, it does not listen, or its backlog is full. The job must still save and read its own bytes, in a folder and on servers."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

SQUAT = """
import socket, sys
held = []
for step in range(12):
    name = f"\\0{sys.argv[1][:-32]}{int(sys.argv[1][-32:], 16) + step:032x}"
    held.append(socket.socket(socket.AF_UNIX))
    held[-1].bind(name)
    if step % 3 != 1: held[-1].listen(0 if step % 3 else 99)
    if step % 3 == 2:
        held.append(socket.socket(socket.AF_UNIX))
        held[-1].connect(name)
print(flush=True)
sys.stdin.read()
"""
load = small_load()


def trouble(store):
    [name] = socket_names(store, "nightly")
    squatter = subprocess.Popen([*as_user(STRANGER), sys.executable, "-c", SQUAT, name], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(squatter.stdout.readline(), "the stranger cannot bind the names")
    with Job(store, nodes=1, SHEAF_JOB="nightly") as job:
        outcome = job.joined if job.joined.status else job.save(load, "sea", 1)
        outcome = outcome if outcome.status else job.read(load, "sea")
    squatter.communicate()
    return outcome.error if outcome.status else outcome.wrong


with Cluster(servers=3, aggregators=1) as cluster, Cluster(servers=3, aggregators=0) as bare:
    troubles = {"in a folder": trouble(Folder()), "with an aggregator": trouble(cluster), "with none": trouble(bare)}
verdict(not any(troubles.values()), f"the error, or the wrong bytes: {troubles}")
