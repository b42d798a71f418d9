#!/usr/bin/python3
"""Another user has no say in a job. He holds all the names of the permits that bound the memory of an MPI-IO job's aggregator, the spare one too.
The job must still save its bytes."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

sys.path.insert(0, str(HERE.parent / "stored"))
from steps import Steps, exported

SQUAT = """
import socket, sys, time
held = []
for name in (f"\\0{sys.argv[1]}-{index}" for index in range(5)):
    held.append(socket.socket(socket.AF_UNIX))
    while True:
        try: held[-1].bind(name); break
        except OSError: time.sleep(0.1)
    held[-1].listen(0)
    # With its queue full, a caller cannot even learn whose it is.
    held.append(socket.socket(socket.AF_UNIX))
    held[-1].setblocking(False)
    held[-1].connect_ex(name)
print(flush=True)
sys.stdin.read()
"""
stranger, folder, names = as_user(STRANGER), Folder(), SCRATCH / "names"
# In a folder, a write of a few ranks goes through an aggregator only if it is large and must be compressed.
EACH = 40 * MiB


def save(file):
    return [f"open a world new sheaf:{file}", "view a 0+ 1024 2048", f"write_all a 0 {EACH} a", "close a"]


steps = [*save("first"), "pause between", *save("second")]
with Steps(folder, steps, mpi="mpich", preload=[shim(HERE / "bound_names.c")], BOUND_NAMES=names, SHEAF_COMPRESS="on") as job:
    job.reach("between")
    seen = list(dict.fromkeys(name.rpartition("-")[0] for name in names.read_text().split() if "place-" in name))
    require(len(seen) == 2, f"the ranks and their aggregator have not each taken a permit: {seen}")
    squatter = subprocess.Popen([*stranger, sys.executable, "-c", SQUAT, seen[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    require(squatter.stdout.readline(), "the stranger cannot bind the names")
    job.go("between")
    has_ended = job.ends(180)
    squatter.communicate()
found = exported(folder, "second")
verdict(has_ended and found == f"a*{2 * EACH}", f"whether the job ended: {has_ended}; its file has {found}")
