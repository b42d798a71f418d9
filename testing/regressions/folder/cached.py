"""Rot on a disk of which the kernel still has the good pages."""
import fcntl

from trap import *

BLOCK, FIBMAP = 4096, 1
DISK = SCRATCH / "disk"


def small_disk():
    """An ext4 on a loop device, for a `with`."""
    require_root("mount a disk")
    run("truncate", "-s", "64M", DISK)
    run("mkfs.ext4", "-q", "-b", BLOCK, DISK)
    return mounted("-o", "loop", DISK)


def rot_beneath_the_cache(path):
    """Inverts the first block of a file in the loop device's own file."""
    with open(path, "rb") as file, open(DISK, "r+b", buffering=0) as medium:
        os.fsync(file.fileno())
        good = file.read()[:BLOCK]
        place = BLOCK * int.from_bytes(fcntl.ioctl(file, FIBMAP, bytes(4)), sys.byteorder)
        require(good and os.pread(medium.fileno(), len(good), place) == good, f"{path} is not where ext4 says")
        os.pwrite(medium.fileno(), bytes(byte ^ 0xFF for byte in good), place)
