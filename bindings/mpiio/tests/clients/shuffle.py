"""shuffle.py SEED STEPS THREADS [columns]: random calls on one file, checked against a copy in every rank.

Ranks are kept in order by an allreduce, of which the layer knows nothing. A barrier or a sync comes
only where the guide says that one is needed. The copy is left in the local file `expected`.
"""

import random
import sys

import mpi4py

mpi4py.rc.thread_level = sys.argv[3]
from mpi4py import MPI

SPACE = 6 << 20
LENGTHS = [1, 30, 900, 20_000, 150_000, 1_300_000]
NEW = MPI.MODE_CREATE | MPI.MODE_RDWR
world = MPI.COMM_WORLD
rng = random.Random(int(sys.argv[1]))
copy = bytearray()


def draw(start=0, end=SPACE):
    """Pieces between `start` and `end`: one, or many that are evenly spaced."""
    length = min(rng.choice(LENGTHS), end - start)
    offset = rng.randrange(start, rng.choice([end, min(end, start + 2 * length)]) - length + 1)
    count = min(rng.choice([1, 1, 1, 7, 20_000]), (end - offset + length) // (2 * length))
    return offset, length, count


def put(pieces):
    offset, length, count = pieces
    data = rng.randbytes(length * count)
    copy.extend(bytes(max(0, offset + length * (2 * count - 1) - len(copy))))
    for index in range(count):
        start = offset + 2 * length * index
        copy[start : start + length] = data[index * length : (index + 1) * length]
    return data


def view(handle, pieces):
    offset, length, count = pieces
    tile = MPI.BYTE.Create_vector(count, length, 2 * length).Commit()
    handle.Set_view(offset, MPI.BYTE, tile)
    tile.Free()


def check(handle, read, pieces):
    offset, length, count = pieces
    starts = range(offset, offset + 2 * length * count, 2 * length)
    found, status = bytearray(b"?" * length * count), MPI.Status()
    view(handle, pieces)
    read(0, found, status)
    expected = b"".join(copy[start : start + length] for start in starts)
    assert found[: status.Get_count()] == expected, pieces
    assert handle.Get_size() == len(copy)


def for_each_rank():
    """Pieces for each rank, of which no two ranks' overlap."""
    span = rng.choice([4000, 400_000, SPACE // world.size])
    start, slots = rng.choice([0, SPACE - span * world.size]), rng.sample(range(4), 4)
    return [draw(start + slot * span, start + (slot + 1) * span) for slot in slots]


class Steps:
    def __init__(self):
        self.file = MPI.File.Open(world, "sheaf:shuffled", NEW)
        self.own = MPI.File.Open(MPI.COMM_SELF, "sheaf:shuffled", NEW)

    def publish(self):
        if rng.random() < 0.5:
            return world.Barrier()
        if rng.random() < 0.5:
            return self.file.Sync()
        self.own.Sync()
        world.allreduce(0)
        self.own.Sync()

    def write_together(self):
        pieces = for_each_rank()
        data = [put(each) for each in pieces][world.rank]
        view(self.file, pieces[world.rank])
        self.file.Write_at_all(0, data)

    def write_alone(self):
        """One rank writes, perhaps over a collective write that has not been published."""
        writer = rng.randrange(world.size)
        for pieces in [draw() for _ in range(rng.choice([1, 2, 9]))]:
            data, reads_back = put(pieces), rng.random() < 0.3
            if world.rank == writer:
                view(self.own, pieces)
                self.own.Write_at(0, data)
                if reads_back:
                    check(self.own, self.own.Read_at, pieces)
        rng.choice([self.publish, self.write_together_and_publish, self.read_together])()

    def write_together_and_publish(self):
        self.write_together()
        self.publish()

    def read_together(self):
        check(self.file, self.file.Read_at_all, [draw() for _ in range(4)][world.rank])

    def read_alone(self):
        self.publish()
        check(self.own, self.own.Read_at, [draw() for _ in range(4)][world.rank])

    def read_evenly(self):
        """Reads that the layer comes to expect, up to the end of the file and past it."""
        self.publish()
        length, gap = rng.choice([9000, 47_008, 1_300_000]), rng.choice([0, 1, 100_000])
        for offset in range(rng.randrange(SPACE // 2) + world.rank, SPACE, length + gap):
            check(self.own, self.own.Read_at, (offset, length, 1))

    def move_columns(self):
        """Tiny pieces that are dealt to the ranks in turn, and so leave no gap."""
        length, count = rng.choice([1, 3, 8]), rng.randrange(1 << 17, 150_000)
        size, tile = length * count * world.size, MPI.BYTE.Create_contiguous(length)
        offset = rng.randrange(SPACE - size)
        tile = tile.Create_resized(0, length * world.size).Commit()
        self.file.Set_view(offset + world.rank * length, MPI.BYTE, tile)
        writes, status = rng.random() < 0.5, MPI.Status()
        if writes:
            copy.extend(bytes(max(0, offset + size - len(copy))))
            copy[offset : offset + size] = rng.randbytes(size)
        starts = range(offset + world.rank * length, offset + size, length * world.size)
        own = b"".join(copy[start : start + length] for start in starts)
        if writes:
            return self.file.Write_at_all(0, own)
        found = bytearray(b"?" * length * count)
        self.file.Read_at_all(0, found, status)
        assert found[: status.Get_count()] == own

    def resize(self):
        size = rng.randrange(SPACE)
        copy[size:] = bytes(max(0, size - len(copy)))
        self.file.Set_size(size)

    def close(self):
        self.own.Close()
        self.file.Close()

    def reopen(self):
        self.close()
        self.__init__()


def main():
    steps = Steps()
    weights = {"write_together": 12, "write_alone": 8, "read_together": 2, "read_alone": 2}
    weights.update(read_evenly=1, resize=1, reopen=1)
    if sys.argv[4:] == ["columns"]:
        weights.update(move_columns=15)
    for name in rng.choices(list(weights), list(weights.values()), k=int(sys.argv[2])):
        getattr(steps, name)()
        world.allreduce(0)
    steps.close()
    if world.rank == 0:
        with open("expected", "wb") as expected:
            expected.write(copy)


if __name__ == "__main__":
    sys.excepthook = lambda *error: (sys.__excepthook__(*error), world.Abort(1))
    main()
