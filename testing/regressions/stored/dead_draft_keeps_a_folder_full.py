#!/usr/bin/python3
"""Promise 33: a full folder does not stay full. A dead job's draft takes the room that the next job needs.
That job must free it, whether it writes large blocks, interleaved pieces or a few bytes."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from steps import Folder, MiB, attempt, exported, require, require_root, run, take, verdict

# A draft is freed only once it has been idle for a minute.
IDLE_SECONDS = 65
# The next job's writes, and the file that they leave.
WRITES = {
    "blocks": ([f"write_all a 0+ {8 * MiB} c"], f"c*{32 * MiB}"),
    "interleaved": (["view a 0+ 512 2048", f"write_all a 0 {8 * MiB} c"], f"c*{32 * MiB}"),
    "update": (["write_all a 0+ 9 c"], f"c*36 a*{30 * MiB - 36}"),
}
OPEN = "open a world new sheaf:f"


def problem_of_next_job(folder, how):
    first = take(folder, [OPEN, f"0: write a 0 {30 * MiB} a", "close a"], ranks=4)
    dead = take(folder, [OPEN, f"0: write a 0 {45 * MiB} b", "sync a => sync", "meet", "crash"], ranks=4)
    require(not first.failures() and dead.of("sync") == [0] * 4, f"the first two jobs failed: {first.err()} {dead.err()}")
    time.sleep(IDLE_SECONDS)
    writes, expected = WRITES[how]
    job = take(folder, [OPEN, *writes, "close a"], ranks=4)
    found = exported(folder, "f")
    return f"{job.failures()} failed, and the file is {found}: {job.err()[:1500]}" if job.failures() or found != expected else None


def problem_in(case):
    format, how = case
    folder = Folder(SHEAF_FORMAT=format)
    run("mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", folder.dir)
    try:
        return problem_of_next_job(folder, how)
    finally:
        attempt("umount", "--lazy", folder.dir)


require_root("mount a disk")
cases = list(itertools.product(["segments", "flat"], WRITES))
with ThreadPoolExecutor(len(cases)) as pool:
    problems = {case: problem for case, problem in zip(cases, pool.map(problem_in, cases), strict=True) if problem}
verdict(not problems, problems or "each job has freed the room that it needed")
