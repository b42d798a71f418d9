#!/usr/bin/python3
"""Row 240. The file system has no times of birth, as NFS has none. A run's checkpoints are deleted, and then copied back from a backup.
They get the inode numbers that they had before, and must count as pinned all the same. Those that are saved there afterwards must still
expire."""
import shutil

from trap import SCRATCH, Folder, MiB, kept, mounted, require, require_root, run, saves, verdict, whole

require_root("mount a disk")
load, disk, backup = whole(MiB), SCRATCH / "disk", SCRATCH / "backup"
run("truncate", "-s", "64M", disk)
run("mkfs.ext4", "-q", "-I", "128", "-G", "1", "-b", "4096", disk)


def inodes(home):
    return [path.stat().st_ino for path in (home, home / "1")]


with mounted("-o", "loop", disk) as place:
    folder, home = Folder(place), place / "f.sheaf"
    saves(folder, load, "f", 1)
    require(run("stat", "-c", "%W", home).strip() == "0", "the file system has times of birth")
    before = inodes(home)
    shutil.copytree(home / "1", backup)
    shutil.rmtree(home)
    # Empty directories use up the numbers that come first, as any other files might.
    for path, inode in zip((home, home / "1"), before, strict=True):
        spares = (place / f"spare-{path.name}-{count}" for count in range(2000))
        fits = next((spare for spare in spares if spare.mkdir() or spare.stat().st_ino == inode), None)
        require(fits, "no new directory has got the old number")
        fits.rename(path)
    shutil.copytree(backup, home / "1", dirs_exist_ok=True)
    saves(folder, load, "f", 2, 3, 4, 5)
    left = kept(folder, "f")
verdict(left == [1, 4, 5], f"checkpoint 1 was copied in, and after the saves of 2 to 5 the file has {left}")
