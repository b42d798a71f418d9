#!/usr/bin/python3
"""Rows 13 and 2: NOT_COMMITTED is true, and a save to servers is on the servers. SHEAF_CLUSTER and --cluster take the folder that holds
the cluster file. A script gives that same folder to Python's `cluster=`. Its load and its save must reach the servers, or be refused."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf, run  # noqa: E402
from kit import Cluster, verdict  # noqa: E402

PROGRAM = """
import sys
import numpy, sheaf

def outcome(call):
    try: call()
    except sheaf.Error as error: return type(error).__name__
    return "OK"

sheaf.save("sea", 5, {"step": numpy.int64(5)})
print(outcome(lambda: sheaf.load("sea", cluster=sys.argv[1])))
print(outcome(lambda: sheaf.save("sea", 6, {"step": numpy.int64(6)}, cluster=sys.argv[1])))
print(sheaf.load("sea")["step"])
"""
python = python_with_sheaf()
with Cluster(servers=4, aggregators=0) as cluster:
    given = cluster.dir / "cluster.toml" if os.environ.get("CONTROL") else cluster.dir
    found = run(*python, "-c", PROGRAM, given, SHEAF_CLUSTER=str(given)).split()
verdict(found in (["OK", "OK", "6"], ["Invalid", "Invalid", "5"]),
        "the load of 5 gives {}, the save of 6 gives {}, and the servers' newest is then {}".format(*found))
