"""overlapping_ranks.py PATH SEED   An MPI program that checks atomic mode and the shared pointer, and aborts if either is wrong."""
import itertools
import random
import sys
import time
import zlib
from collections import namedtuple

from mpi4py import MPI

WORLD = MPI.COMM_WORLD
PATH, SEED = sys.argv[1:]
DICE = random.Random(f"{SEED} {WORLD.rank}")
# The length of a block, the distance between two, and how many bytes a call moves.
SHAPES = [(3 << 20, 3 << 20, 3 << 20), (7, 21, 7000), (9000, 27000, 900_000), (4, 12, 80_000)]

Call = namedtuple("Call", "verb checksum began ended")


def timed(transfer, data, *offset):
    began = time.monotonic()
    transfer(*offset, data)
    ended = time.monotonic()
    return Call(transfer.__name__, zlib.crc32(data), began, ended)


def from_all_ranks(items):
    return [item for own in WORLD.allgather(items) for item in own]


def opened(block=1, stride=1):
    file = MPI.File.Open(WORLD, PATH, MPI.MODE_CREATE | MPI.MODE_RDWR)
    if block < stride:
        file.Set_view(11, MPI.BYTE, MPI.BYTE.Create_contiguous(block).Create_resized(0, stride).Commit())
    return file


def check_atomic_mode(block, stride, length):
    """All ranks write and read the same bytes. A read must give one whole write, and the latest."""
    file = opened(block, stride)
    file.Set_atomicity(True)
    calls = [timed(file.Write_at, DICE.randbytes(length), 0)] if WORLD.rank == 0 else []
    WORLD.allreduce(0)
    for _ in range(6):
        is_write = DICE.random() < 0.4
        calls.append(timed(file.Write_at, DICE.randbytes(length), 0) if is_write else timed(file.Read_at, bytearray(length), 0))
    file.Close()
    file = opened(block, stride)
    calls.append(timed(file.Read_at, bytearray(length), 0))
    file.Close()

    writes = {call.checksum: call for call in from_all_ranks(calls) if call.verb == "Write_at"}
    for read in [call for call in calls if call.verb == "Read_at"]:
        assert read.checksum in writes, f"a read of blocks of {block} is torn"
        seen = writes[read.checksum]
        is_overwritten = any(seen.ended < write.began and write.ended < read.began for write in writes.values())
        assert seen.began < read.ended and not is_overwritten, f"a read of blocks of {block} is stale"


def check_shared_pointer():
    """All ranks append records. The file must have each once, whole, and in the order of time."""
    file = opened()
    file.Set_size(0)
    records = []
    for append in [file.Write_shared] * 25 + [file.Write_ordered, file.Write_shared]:
        data = DICE.randbytes(DICE.choice([16, 100, 100, 5000, 200_000, 1_200_000]))
        if append == file.Write_ordered:
            WORLD.Barrier()
        records.append((data, timed(append, data)))
    file.Close()
    file = opened()
    image = bytearray(file.Get_size())
    file.Read_at(0, image)
    file.Close()

    placed = sorted(from_all_ranks([(image.index(data), len(data), WORLD.rank, call) for data, call in records]))
    offsets, lengths, ranks, calls = zip(*placed, strict=True)
    assert [*offsets, len(image)] == [0, *itertools.accumulate(lengths)], "the records do not fill the file"
    for first, second in itertools.combinations(calls, 2):
        assert first.began <= second.ended, "a record lies after one that was begun later"
    ordered = [rank for rank, call in zip(ranks, calls, strict=True) if call.verb == "Write_ordered"]
    assert ordered == list(range(WORLD.size)), f"the ordered write has the order {ordered}"


check_atomic_mode(*SHAPES[int(SEED) % len(SHAPES)])
check_shared_pointer()
