# How a server syncs the folder that it finds

A server cannot tell its own folder from a copy that nobody has synced, so it [syncs all of it](bugs/moved-folder-is-never-synced.md) at its start.
The question was how. These times are of ext4 on a virtual disk, beside nine builds, from a Python script with 32 threads and files of 4 KiB.

| way | 30 files | 1,000 | 10,000 |
| --- | --- | --- | --- |
| `fdatasync` of each, all dirty | 10 ms | 130 ms | 1.3 s |
| the same, all clean | 7 ms | 112 ms | 1.3 s |

One `syncfs` took 257 ms while other programs had 720 MB unwritten, and 2 ms straight afterwards.

- **Each file.** A clean file costs as much as a dirty one, since ext4 flushes the drive's cache either way. A hard disk takes about 8 ms for that, by its data sheet.
  So 100,000 objects could keep a server away for minutes at every restart, and a rolling restart would become a repair.
- **`syncfs`.** It is free on a disk of the server's own, whose writes are all direct. But on a workstation each server of `sheaf up` would wait for whatever
  any other program has written, which has no bound.
- **Only files that look foreign,** by their inode or `ctime`. That needs a stored mark, and is a guess that accepts. It was not built.

So up to 256 files are synced one by one, and more by `syncfs`. A file that cannot be opened also leads to `syncfs`, so that one bad inode does not keep the server down.
