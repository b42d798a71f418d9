#!/usr/bin/python3
"""Promises 3 and 9: in a copy taken under a running job, "each checkpoint is whole or says that it is not". `tar` is given several paths,
and so takes any inode that it meets again for a link. It reads the empty image in .work, and DIR/FILE after the commit.
Its reading leaves no time of access."""
from trap import *

SIZE = 16 * MiB
load, folder, copy = whole(SIZE), Folder(SHEAF_FORMAT="flat"), Folder()
saves(folder, load, "f", 1)
(folder.dir / "a-log").write_bytes(bytes(MiB))
# This is the sync of the empty image, so no writer is late, and none is replaced.
trap = Trap(folder).on("fsync */save-*-0-0", "hold")
with Job(folder, 2, **trap.env) as job:
    job.call("load", load), job.call("fill", 2), job.start("write", "f", 2)
    trap.wait()
    time.sleep(0.1)  # Times of access have the grain of the kernel's clock.
    tar = subprocess.Popen(["tar", "--atime-preserve=system", "-C", folder.dir, "-cf", "-", "f.sheaf/.work", "a-log", "f", "f.sheaf"], stdout=subprocess.PIPE)
    archive = b""
    while b"a-log\0" not in archive[-70000:]:  # tar now waits, in the middle of the log, for its reader.
        archive += tar.stdout.read1(65536) or missed("tar ended early")
    trap.go()
    require(job.finish().status == OK, "the save failed")
    archive += tar.communicate()[0]
subprocess.run(["tar", "-C", copy.dir, "-xf", "-"], input=archive, check=True)
verdict((copy.dir / "f").read_bytes() == image(SIZE, 2), f"tar exited with {tar.returncode}, and its DIR/f is compared with checkpoint 2")
