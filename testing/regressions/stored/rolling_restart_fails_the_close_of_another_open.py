#!/usr/bin/python3
"""Promise 7: servers that are restarted one at a time fail no call. Two ranks have opened a file, each by itself.
Three servers restart in turn before the first rank's write is sealed, and that rank closes.
The other must still be able to read that write, add its own, and close."""
import signal

from steps import Cluster, MiB, Steps, descendants, eventually, exported, found_in, kill_and_wait, require, send, verdict

SIZE = 20 * MiB
# A repair of the draft hides the bug about every other time.
FILES = "abcdef"


def leftovers(cluster):
    return set(found_in(cluster.dir, "**/*.left"))


def restart_three_servers(cluster, job):
    """The job is paused meanwhile, since it would seal its write after a few seconds."""
    ranks = descendants(job.process.pid)
    before = leftovers(cluster)
    for pid in ranks:
        send(pid, signal.SIGSTOP)
    for server in cluster.role("server")[:3]:
        kill_and_wait(server["pid"])
        cluster.up()
    for pid in ranks:
        send(pid, signal.SIGCONT)
    return len({path.parent for path in leftovers(cluster) - before})


def is_exposed(cluster, file):
    """Whether more servers had yet to seal the write than parity covers. A failure ends the script."""
    steps = [f"open a self new sheaf:{file}", "meet", f"0: write a 0 {SIZE} a", "pause written", "0: sync a", "0: close a",
             "meet", "sleep 3", "1: sync a", f"1: read a 0 {SIZE}", f"1: write a {SIZE} 100 b", "1: close a"]
    with Steps(cluster, steps) as job:
        job.reach("written")
        unsealed = restart_three_servers(cluster, job)
        job.go("written"), job.finish()
    if job.failures() or exported(cluster, file) != f"a*{SIZE} b*100":
        verdict(False, f"{job.failures()} failed, and the file has {exported(cluster, file)}: {job.err()[-250:]}")
    return unsealed > 1


with Cluster(6, 0) as cluster:
    require(sum(is_exposed(cluster, file) for file in FILES), "every write was sealed before the restarts")
    is_freed = eventually(lambda: not leftovers(cluster), 100)
    verdict(is_freed, "all closes have committed" if is_freed else "what the servers had not sealed stays for ever")
