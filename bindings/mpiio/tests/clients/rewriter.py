"""rewriter.py SIZE PASSES: each rank writes its SIZE bytes over and over, and waits before it closes."""

import sys

from mpi4py import MPI

size, passes = map(int, sys.argv[1:])
world = MPI.COMM_WORLD
file = MPI.File.Open(world, "sheaf:state", MPI.MODE_CREATE | MPI.MODE_WRONLY)
for number in range(passes):
    file.Write_at_all(world.rank * size, bytes([number]) * size)
if world.rank == 0:
    print("written", flush=True)
    sys.stdin.readline()
file.Close()
