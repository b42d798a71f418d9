#!/usr/bin/python3
"""Promise 24: connections that are reset only delay a job. In atomic mode, rank 1's connection to rank 0's hub is reset once, while its
write waits for a slow disk. All calls must succeed, the later ones and the close above all. The control has no reset."""
from steps import *

require_root("reset a connection")
STEPS = ["open a world new sheaf:f", "atomic a", "write_all a 0+ 4 a", "pause ready", "1: write a 4 4 b", "meet", "write_all a 0+ 4 c", "close a"]


def sockets(flags, pids):
    lines = [line.split() for line in run("ss", "-tnpH", *flags).splitlines() if any(f"pid={pid}," in line for pid in pids)]
    return [(words[3], words[4]) for words in lines]


def has_hub(pid):
    return any(read_or_empty(name).strip() == "sheaf-hub" for name in found_in(f"/proc/{pid}/task", "*/comm"))


def case(mpi, resets):
    folder = Folder()
    release = SCRATCH / new_name()
    slow = fault(folder, "write *", at=10**9, errno=-2, SHIM_SLEEP=2, SHIM_UNTIL=release)
    with Steps(folder, STEPS, mpi=mpi, **slow) as job:
        job.reach("ready")
        ranks = [pid for pid in descendants(job.process.pid) if read_or_empty(Path(f"/proc/{pid}/comm")).startswith("steps")]
        listening = {own for own, _ in sockets(["-l"], [pid for pid in ranks if has_hub(pid)])}
        with open(slow["SHIM_COUNT"], "r+b") as counter:
            counter.write((10**9).to_bytes(8, "little"))
        job.go("ready")
        require(eventually(lambda: "FAULT" in read_or_empty(slow["SHIM_LOG"]), 30), "no write was slow")
        found = [pair for pair in sockets([], [pid for pid in ranks if not has_hub(pid)]) if pair[1] in listening]
        require(len(found) == 1, f"rank 1 has these connections to rank 0: {found}")
        if resets:
            run("ss", "-K", "-t", "src", found[0][0], "dst", found[0][1])
        release.touch()
        job.finish()
    return job.failures(), exported(folder, "f")


require(case("mpich", False) == ([], "c*8"), "the control went wrong")
found = {mpi: case(mpi, True) for mpi in MPIEXEC}
verdict(all(it == ([], "c*8") for it in found.values()), f"what failed, and what the close committed: {found}")
