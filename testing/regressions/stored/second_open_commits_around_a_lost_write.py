#!/usr/bin/python3
"""docs/mpiio.md: a write that could not be stored leaves the previous checkpoint. Four ranks each write their part, and the last cannot
store its own. The first two then open the file by themselves, add a byte, and close it. The loss shows at a barrier, or in a sync."""
import sys

from steps import Folder, Launch, require, verdict

PROGRAM = """
import resource, signal, sys
from contextlib import suppress
from mpi4py import MPI

world, PART, MODE = MPI.COMM_WORLD, 300_000, MPI.MODE_RDWR | MPI.MODE_CREATE
pair = world.Split(world.rank // 2)
file = MPI.File.Open(world, "sheaf:f", MODE)
file.Write_at_all(world.rank * PART, b"o" * PART)
file.Close()

file = MPI.File.Open(world, "sheaf:f", MODE)
signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
usual = resource.getrlimit(resource.RLIMIT_FSIZE)
if world.rank == 3:
    resource.setrlimit(resource.RLIMIT_FSIZE, (PART // 3, usual[1]))
with suppress(MPI.Exception):
    file.Write_at(world.rank * PART, b"n" * PART)
if world.rank < 2 or sys.argv[1] == "barrier":
    pair.Barrier()
if sys.argv[1] == "sync":
    with suppress(MPI.Exception):
        file.Sync()
world.allreduce(0)
if world.rank < 2:
    with suppress(MPI.Exception):
        second = MPI.File.Open(pair, "sheaf:f", MODE)
        second.Write_at_all(4 * PART + pair.rank, b"x")
        second.Close()
world.allreduce(0)
resource.setrlimit(resource.RLIMIT_FSIZE, usual)
with suppress(MPI.Exception):
    file.Close()
    sys.exit("no write was lost")

file, found = MPI.File.Open(world, "sheaf:f"), bytearray(4 * PART)
file.Read_at(0, found)
file.Close()
if world.rank == 0:
    print(found[::PART].decode())
"""


def parts_after(call):
    with Launch(Folder(), [sys.executable, "-c", PROGRAM, call], 4, SHEAF_COMPRESS="off") as job:
        require(job.ends(200) and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    return job.out().split()[-1]


found = {call: parts_after(call) for call in ("barrier", "sync")}
verdict(set(found.values()) == {"oooo"}, f"the ranks' parts, old or new, are {found}")
