#!/usr/bin/python3
"""Promise 26. A job's clock jumps past the year 9999, and it saves a checkpoint. `sheaf ls` must list it."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int code = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && !access(getenv("HAS_JUMPED"), F_OK)) now->tv_sec += 300000000000;
    return code;
}
"""
(SCRATCH / "far.c").write_text(SOURCE)
folder, load, has_jumped = Folder(), layout(deal(4096, 4096, 1), 4096), SCRATCH / "jumped"
with Job(folder, 1, 1, LD_PRELOAD=str(shim(SCRATCH / "far.c")), HAS_JUMPED=str(has_jumped)) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    has_jumped.touch()
    saved = job.save(load, "f", 2)
require(saved.status == OK, f"the save failed: {saved.error}")
listed = folder.sheaf("ls", "f", "--json")
verdict(listed.returncode == 0 and "9999-12-31" in listed.stdout, f"ls ended with {listed.returncode}: {' '.join(listed.stderr.split())}")
