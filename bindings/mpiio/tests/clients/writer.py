"""writer.py SEED BLOCKS HOW: each rank writes BLOCKS MiB, and closes when a line comes on stdin.

HOW is "synced" or "unsynced", which is what the writes are until then.
"""

import os
import random
import resource
import sys

RANKS = 3
BLOCK = 1 << 20
CRUMB = 1 << 12


def block(seed, index):
    return random.Random(seed << 32 | index).randbytes(BLOCK)


def peak_memory():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024


def main(seed, blocks, how):
    from mpi4py import MPI

    world, before = MPI.COMM_WORLD, peak_memory()
    file = MPI.File.Open(world, "sheaf:state", MPI.MODE_CREATE | MPI.MODE_RDWR)
    for turn in range(blocks):
        index = turn * RANKS + world.rank
        data = block(seed, index)
        # The first half is written independently, and must not pile up in memory.
        if turn < blocks // 2:
            for start in range(0, BLOCK, CRUMB):
                file.Write_at(index * BLOCK + start, data[start : start + CRUMB])
        else:
            file.Write_at_all(index * BLOCK, data)
    if how == "synced":
        file.Sync()
        neighbour, read_back = (world.rank + 1) % RANKS, bytearray(BLOCK)
        file.Read_at(neighbour * BLOCK, read_back)
        assert read_back == block(seed, neighbour)

    ids = world.gather(os.getpid())
    if world.rank == 0:
        print(how, ids[0], flush=True)
    if world.bcast(world.rank == 0 and sys.stdin.readline() == "write again\n"):
        file.Write_at_all(index * BLOCK, data)
    try:
        file.Close()
        outcome = "success"
    except MPI.Exception as error:
        outcome = {MPI.ERR_IO: "io", MPI.ERR_FILE_IN_USE: "in-use"}[error.Get_error_class()]
    outcomes, growth = world.gather(outcome), world.reduce(peak_memory() - before, MPI.MAX)
    if world.rank == 0:
        print(*outcomes, growth)


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
