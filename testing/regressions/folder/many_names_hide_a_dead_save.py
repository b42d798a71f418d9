#!/usr/bin/python3
"""Row 46 and docs/folder.md: what a dead job held "is freed once jobs of its store have found it silent twice, ten minutes apart". A
model gives each restart file a new name, and old ones are deleted by hand. After 2,000 of them a job dies in a save. Four more jobs
restart and save, a quarter of an hour apart. The dead save must be gone by then. With CONTROL=1 there have been 5 names."""

import os
import shutil
from contextlib import suppress

from trap import Folder, Hung, Job, MiB, OK, SCRATCH, Trap, eventually, found_in, layout, require, shim, verdict, whole

FILES, SIZE = 5 if os.environ.get("CONTROL") == "1" else 2000, 8 * MiB
(SCRATCH / "later.c").write_text("""#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += atol(getenv("LATER_BY"));
    return result;
}
""")
folder, small = Folder(), layout([[(0, 1000)]], 1000)
with Job(folder, 1, 1) as job:
    for n in range(1, FILES + 1):
        require(job.save(small, f"rst_{n}", 1).status == OK, f"save {n} failed")
    job.leave()
for n in range(1, FILES):
    shutil.rmtree(folder.dir / f"rst_{n}.sheaf")

trap = Trap(folder).on("rename * -> rst_dead.sheaf/1", "kill")
with Job(folder, 1, 1, **trap.env) as job, suppress(Hung):
    job.save(whole(SIZE, 1), "rst_dead", 1)


def dead_bytes():
    return sum(path.stat().st_size for path in found_in(folder.dir, "rst_dead.sheaf/**") if path.is_file())


require(dead_bytes() >= SIZE, "the dead job has left no save")
for n in range(1, 5):
    with Job(folder, 1, 1, LD_PRELOAD=str(shim(SCRATCH / "later.c")), LATER_BY=str(900 * n)) as job:
        require(job.read(small, f"rst_{FILES}").status == job.save(small, f"rst_{FILES + n}", 1).status == OK, "a later job failed")
        eventually(lambda: not dead_bytes(), 2)
        job.leave()
verdict(
    dead_bytes() < SIZE,
    f"{dead_bytes()} bytes of the dead save are left, and .sheaf/changing has {len(found_in(folder.dir, '.sheaf/changing/*'))} files",
)
