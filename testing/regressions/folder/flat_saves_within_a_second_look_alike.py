#!/usr/bin/python3
"""Row 37. `rsync` takes a file for unchanged if its length and the second of its last write are. With -H it then links the newer
checkpoint's image to the backup's old `DIR/FILE`. So no two versions of a flat file may agree in both, also after going back.
Every write here leaves its file with one and the same time, as if all the saves fell within a second."""
import time

from trap import OK, SCRATCH, Folder, Job, require, shim, verdict, whole

SOURCE = """
#include "operations.h"
long fault(struct operation *op) {
    long result = perform(op);
    if (is(op, "write") && strstr(path_of(op), "/unsealed.")) {
        struct timespec times[] = {{.tv_nsec = UTIME_OMIT}, {atol(getenv("SECOND")), 1}};
        if (utimensat(AT_FDCWD, path_of(op), times, 0) == 0) fire("time", path_of(op));
    }
    return result;
}
"""
(SCRATCH / "one_second.c").write_text(SOURCE)
folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="3")
load, versions, second = whole(128 << 10), [], str(int(time.time()))


def save(*numbers):
    with Job(folder, 2, LD_PRELOAD=str(shim(SCRATCH / "one_second.c")), SECOND=second) as job:
        for number in numbers:
            require(job.save(load, "f", number).status == OK, "a save failed")
            versions.append((folder.dir / "f").stat().st_mtime_ns // 10**9)
        job.leave()


save(1, 2)
(folder.dir / "f").unlink()
save(3)
require(folder.sheaf("rm", "f", "--after", 2).returncode == 0, "going back failed")
save(4)
verdict(len(set(versions)) == 4, f"four versions of one length have the seconds {versions}")
