#!/usr/bin/python3
"""Promise 24: connections that are reset only delay a job. Between two nonblocking collective writes, while no call is under way, rank 1's
idle connection to rank 0's hub is reset. The same happens while rank 1 waits for rank 0 within a call. All calls must succeed. The control has no reset."""
from steps import *

require_root("reset a connection")
BETWEEN = ["open a world new sheaf:f", "iwrite_all a 0+ 4 a", "wait", "pause idle", "iwrite_all a 0+ 4 b", "wait", "sleep 1",
           "iwrite_all a 0+ 4 c", "wait", "close a"]
WITHIN = [*BETWEEN[:3], "1: iwrite_all a 0+ 4 b", "sleep 1", "pause idle", "0: iwrite_all a 0+ 4 b", *BETWEEN[5:]]


def sockets(flags, pids):
    """(own address, peer's address) of these processes' TCP sockets."""
    lines = [line.split() for line in run("ss", "-tnpH", *flags).splitlines() if any(f"pid={pid}," in line for pid in pids)]
    return [(words[3], words[4]) for words in lines]


def has_hub(pid):
    return any(read_or_empty(name).strip() == "sheaf-hub" for name in found_in(f"/proc/{pid}/task", "*/comm"))


def case(steps, resets):
    folder = Folder()
    with Steps(folder, steps) as job:
        job.reach("idle")
        ranks = [pid for pid in descendants(job.process.pid) if read_or_empty(Path(f"/proc/{pid}/comm")).startswith("steps")]
        listening = {own for own, _ in sockets(["-l"], [pid for pid in ranks if has_hub(pid)])}
        found = [pair for pair in sockets([], [pid for pid in ranks if not has_hub(pid)]) if pair[1] in listening]
        require(len(found) == 1, f"rank 1 has these connections to rank 0: {found}")
        if resets:
            run("ss", "-K", "-t", "src", found[0][0], "dst", found[0][1])
            require(found[0] not in sockets([], ranks), "the kernel cannot reset a connection")
        job.go("idle")
        job.finish()
    return job.failures(), exported(folder, "f")


require(case(BETWEEN, False) == ([], "c*8"), "the control went wrong")
found = [case(steps, True) for steps in (BETWEEN, WITHIN)]
verdict(found == [([], "c*8")] * 2, f"what failed after each reset, and what the close committed: {found}")
