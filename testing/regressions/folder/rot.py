"""What the reproductions of rot share."""
from trap import *


def rot(folder, file, number):
    """Flips a bit of the largest file in a checkpoint, in place."""
    files = filter(Path.is_file, (folder.dir / f"{file}.sheaf/{number}").rglob("*"))
    with open(max(files, key=lambda path: path.stat().st_size), "r+b") as largest:
        byte, = os.pread(largest.fileno(), 1, 1000)
        os.pwrite(largest.fileno(), bytes([byte ^ 1]), 1000)
