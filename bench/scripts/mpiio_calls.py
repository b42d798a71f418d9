"""Times kinds of MPI-IO calls on one file, from the open to the end of the close.

mpiexec -n 4 -x LD_PRELOAD=libsheaf_mpiio_openmpi.so python3 bench/scripts/mpiio_calls.py sheaf:timed
"""

import os
import resource
import sys

from mpi4py import MPI

MIB = 1 << 20
CASES = [
    ("Write_at_all", 1, 64 * MIB),
    ("Read_at_all", 1, 64 * MIB),
    ("Read_at", 100, 4096),
    ("Write_at_all", 100, 4096),
    ("Write_at", 100, 4096),
    ("Write_at", 16384, 4096),
    ("Write_at", 1, 64 * MIB),
]

world, data = MPI.COMM_WORLD, memoryview(bytearray(os.urandom(MIB)) * 64)
before = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
for call, count, length in CASES:
    world.Barrier()
    began = MPI.Wtime()
    mode = MPI.MODE_RDONLY if call.startswith("Read") else MPI.MODE_CREATE | MPI.MODE_RDWR
    file = MPI.File.Open(world, sys.argv[1], mode)
    for index in range(count):
        getattr(file, call)((world.rank * count + index) * length, data[:length])
    file.Close()
    took = MPI.Wtime() - began
    grown = world.reduce(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before, MPI.MAX)
    if world.rank == 0:
        print(f"{call:12} {count:5} x {length:8} B a rank: {took:6.2f} s, peak +{grown >> 10} MiB")
