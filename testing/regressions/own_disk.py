"""A disk for one script, so that no script waits for another's syncs, which Sheaf would take for a fault.

It is ext4 in memory. A plain tmpfs will not do, since Sheaf reads and writes a folder in memory in another way.
"""
import os
import subprocess
import tempfile
from contextlib import contextmanager

# Only what is written takes memory.
DISK_BYTES = 64 << 30


@contextmanager
def own_disk():
    """Gives a folder for TMPDIR, and removes it afterwards. Only for root is it a disk of its own."""
    with tempfile.TemporaryDirectory(prefix="d", ignore_cleanup_errors=True) as folder:
        if os.geteuid() != 0:
            yield folder
            return
        mount_new_disk(folder)
        try:
            os.chmod(folder, 0o1777)
            yield folder
        finally:
            # This takes along whatever a killed script has left mounted there.
            subprocess.run(["umount", "--lazy", folder], check=True)


def mount_new_disk(folder):
    # The loop device keeps the image for as long as it is mounted.
    with tempfile.NamedTemporaryFile(dir="/dev/shm", prefix="repro-disk-") as image:
        image.truncate(DISK_BYTES)
        lazily = "lazy_itable_init=1,lazy_journal_init=1,nodiscard"
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-J", "size=64", "-E", lazily, image.name], check=True)
        subprocess.run(["mount", "-o", "loop,discard,noinit_itable", image.name, folder], check=True)
