"""A folder that another program keeps full, while a job goes on reading."""
from trap import *

LOAD = whole(MiB)


def fill(folder):
    with open(folder.dir / "filler", "ab", buffering=0) as filler, suppress(OSError):
        while True:
            filler.write(bytes(1 << 16))


@contextmanager
def long_full(format):
    """It has checkpoints 1 and 2 of f, and the job has used all of the reserve that it can. Needs root, for a tmpfs."""
    with mounted("-t", "tmpfs", "-o", "size=16m", "tmpfs") as place:
        folder = Folder(place, SHEAF_FORMAT=format)
        saves(folder, LOAD, "f", 1, 2)
        with Job(folder, 2) as job:
            require(job.read(LOAD, "f").status == OK, "the first read failed")
            folder.refused_read = None
            for _ in range(500):
                fill(folder)
                read = job.read(LOAD, "f")
                if read.status != OK:
                    folder.refused_read = read
                    break
            fill(folder)
            yield folder
