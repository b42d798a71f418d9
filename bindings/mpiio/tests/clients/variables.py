"""variables.py SEED STEPS THREADS: a file is written a variable at a time, and checked against a copy in every rank.

The ranks' rows of a variable interleave. Between the variables come random calls, which must all find those that
have returned. Ranks are kept in order by an allreduce, of which the layer knows nothing. With seed 0 there are
no such calls, and rank 0 prints how many files the store has gained. The copy is left in the local file `expected`.
"""

import os
import random
import sys

import mpi4py

mpi4py.rc.thread_level = sys.argv[3]
from mpi4py import MPI  # noqa: E402

NEW = MPI.MODE_CREATE | MPI.MODE_RDWR
world = MPI.COMM_WORLD
rng = random.Random(int(sys.argv[1]))
copy = bytearray()


def put(offset, length):
    data = rng.randbytes(length)
    copy.extend(bytes(max(0, offset + length - len(copy))))
    copy[offset : offset + length] = data
    return data


def somewhere():
    """An offset and a length, more often than not among the last variables."""
    reach = rng.choice([300_000, 2_000_000, len(copy)])
    return max(0, len(copy) - rng.randint(0, reach)), rng.choice([1, 700, 90_000, 1_200_000])


def check(handle, read, offset, length):
    found, status = bytearray(b"?" * length), MPI.Status()
    read(offset, found, status)
    assert found[: status.Get_count()] == copy[offset : offset + length], (offset, length)
    assert handle.Get_size() == len(copy)


class Steps:
    def __init__(self, name="sheaf:variables"):
        self.name = name
        self.file = MPI.File.Open(world, name, NEW)
        self.own = MPI.File.Open(MPI.COMM_SELF, name, NEW)

    def write_rows(self, offset, row, rows):
        data = put(offset, row * rows * world.size)
        tile = MPI.BYTE.Create_vector(rows, row, row * world.size).Commit()
        self.file.Set_view(offset + row * world.rank, MPI.BYTE, tile)
        own = b"".join(data[at : at + row] for at in range(row * world.rank, len(data), row * world.size))
        if rng.random() < 0.2:
            self.file.Iwrite_at_all(0, own).Wait()
        else:
            self.file.Write_at_all(0, own)
        tile.Free()
        self.file.Set_view(0)

    def add_variable(self):
        gap = rng.choice([0] * 30 + [2048] * 9 + [9 << 20] * (len(copy) < 30 << 20))
        self.write_rows(len(copy) + gap, rng.choice([40, 500, 3000]), rng.choice([1, 30, 120]))

    def overwrite_together(self):
        self.write_rows(somewhere()[0], rng.choice([40, 3000]), rng.choice([1, 120]))

    def overwrite_alone(self):
        writer, (offset, length) = rng.randrange(world.size), somewhere()
        data = put(offset, length)
        if world.rank == writer:
            self.own.Write_at(offset, data)
        rng.choice([world.Barrier, self.add_variable, self.overwrite_together])()

    def read_alone(self):
        """The others wait in MPI meanwhile, or read too."""
        readers = rng.sample(range(world.size), rng.choice([1, world.size]))
        places = [somewhere() for _ in range(world.size)]
        if world.rank in readers:
            check(self.own, self.own.Read_at, *places[world.rank])

    def read_together(self):
        check(self.file, self.file.Read_at_all, *[somewhere() for _ in range(world.size)][world.rank])

    def overwrite_through_another_open(self):
        """Two ranks write over the last variables, and close. The first open must not put older bytes back."""
        offset, length = somewhere()
        data = put(offset, length)
        pair = world.Split(0 if world.rank < 2 else MPI.UNDEFINED)
        if world.rank < 2:
            other = MPI.File.Open(pair, self.name, MPI.MODE_RDWR)
            other.Write_at_all(offset, data if world.rank == 1 else b"")
            other.Close()
            pair.Free()
        world.allreduce(0)
        self.file.Sync()

    def sync_alone(self):
        if world.rank == rng.randrange(world.size):
            self.own.Sync()

    def shrink(self):
        del copy[somewhere()[0] :]
        self.file.Set_size(len(copy))

    def close(self):
        self.own.Close()
        self.file.Close()

    def reopen(self):
        self.close()
        self.__init__()


def files_in_store():
    folders = os.walk(os.environ["SHEAF_STORE"])
    return sum(len(names) for path, _, names in folders if not path.endswith(".sheaf/reserve"))


def main():
    steps, count = Steps(), int(sys.argv[2])
    if sys.argv[1] == "0":
        before = files_in_store()
        for _ in range(count):
            steps.write_rows(len(copy), 5000, 15)
            world.Barrier()
        if world.rank == 0:
            print(files_in_store() - before)
    else:
        weights = {"add_variable": 40, "overwrite_together": 3, "overwrite_alone": 4, "read_alone": 4, "read_together": 2}
        weights.update(overwrite_through_another_open=1, sync_alone=1, shrink=1, reopen=1)
        for name in rng.choices(list(weights), list(weights.values()), k=count):
            getattr(steps, name)()
            world.allreduce(0)
    steps.close()
    if world.rank == 0:
        with open("expected", "wb") as expected:
            expected.write(copy)


if __name__ == "__main__":
    sys.excepthook = lambda *error: (sys.__excepthook__(*error), world.Abort(1))
    main()
