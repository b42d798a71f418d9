"""As coupled.c."""

import struct
import sys

import sheaf

# Debian's mpi4py, which is built for Open MPI.
sys.path.append("/usr/lib/python3/dist-packages")
from mpi4py import MPI

in_world = MPI.COMM_WORLD.rank
name = "ice" if in_world % 3 == 0 else "ocean"
comm = MPI.COMM_WORLD.Split(in_world % 3 == 0, -in_world)

if sys.argv[1] == "by-name":
    component = sheaf.Job.join_as(name, comm.rank, comm.size)
else:
    component = sheaf.Job.join(comm)
with component, sheaf.Job.join() as world:
    for job, file in (component, name), (world, "world"):
        job.write(file, 2, 4 * job.size, [(4 * job.rank, 4)], struct.pack("i", in_world))
