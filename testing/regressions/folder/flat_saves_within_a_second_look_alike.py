#!/usr/bin/python3
"""Row 37. `rsync` takes a file for unchanged if its length and the second of its last write are. With -H it then links the newer
checkpoint's image to the backup's old `DIR/FILE`. So no two versions of a flat file may agree in both."""

from trap import OK, Folder, Job, require, verdict, whole

folder, load, versions = Folder(SHEAF_FORMAT="flat"), whole(128 << 10), []
with Job(folder, 2) as job:
    while len(versions) < 20 and len(set(versions)) == len(versions):
        require(job.save(load, "f", len(versions) + 1).status == OK, "a save failed")
        found = (folder.dir / "f").stat()
        versions.append((found.st_size, found.st_mtime_ns // 10**9))
    job.leave()
is_distinct = len(set(versions)) == len(versions)
verdict(is_distinct, "all versions differ" if is_distinct else "two versions have the same length and second")
