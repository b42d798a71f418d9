"""A job that keeps saving while a script harms its cluster, and ways to lose that cluster's catalog."""
import shutil
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
import kit

LOAD = kit.layout(kit.deal(kit.MiB, 8200, 2), kit.MiB)
REST_SECONDS = 0.2


class SteadySaver:
    """In a `with`. Each save is of a new file, so that no later one can hide its loss."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.statuses = {}
        self.stopping = threading.Event()

    def __enter__(self):
        self.work = ThreadPoolExecutor(1).submit(self.run_jobs)
        return self

    def __exit__(self, *_):
        self.stopping.set()
        self.work.result()

    def run_jobs(self):
        while not self.stopping.wait(REST_SECONDS):
            with kit.Job(self.cluster, 2, patience=150) as job:
                if job.joined.status == kit.OK:
                    self.save_until_lost(job)
                job.leave()

    def save_until_lost(self, job):
        while not self.stopping.wait(REST_SECONDS):
            file = f"f{len(self.statuses)}"
            self.statuses[file] = job.save(LOAD, file, 1, seed=len(self.statuses) + 1).status
            if self.statuses[file] == kit.PEER_LOST:
                return

    def successes(self):
        return list(self.statuses.values()).count(kit.OK)

    def goes_on(self, seconds=100):
        """Whether a save that begins after this call succeeds in time."""
        wanted = self.successes() + 2
        return kit.eventually(lambda: self.successes() >= wanted, seconds)

    def problems(self, excused=()):
        """Every save must have succeeded, or have an excused status. Exactly those that succeeded must be there."""
        found = []
        with kit.Job(self.cluster, 3) as job:
            for seed, (file, status) in enumerate(self.statuses.items(), 1):
                read = job.read(LOAD, file, expected=seed)
                expected = kit.OK if status == kit.OK else kit.NOT_COMMITTED
                if status not in (kit.OK, *excused) or read.status != expected or read.wrong:
                    found.append(f"the save of {file} gave {status}, and its read {read}")
        return found


def copy_catalog(cluster):
    """A backup of the running catalog, as a snapshot of its disks would be."""
    backup = kit.SCRATCH / kit.new_name()
    processes = [pid for member in cluster.role("catalog") for pid in kit.descendants(member["pid"])]
    for pid in processes:
        kit.send(pid, signal.SIGSTOP)
    threads = [thread for pid in processes for thread in kit.found_in(f"/proc/{pid}/task", "*/status")]
    kit.require(kit.eventually(lambda: all(map(is_still, threads)), 60), "the catalog does not stop")
    for member in cluster.role("catalog"):
        shutil.copytree(cluster.dir / member["dir"], backup / str(member["id"]))
    for pid in processes:
        kit.send(pid, signal.SIGCONT)
    return backup


def is_still(thread):
    status = kit.read_or_empty(thread)
    return not status or "\nState:\tT" in status


def lose_catalog(cluster, backup=None):
    """Starts the catalog again with empty disks, or from a backup."""
    members = cluster.role("catalog")
    kit.kill_and_wait(*[pid for member in members for pid in kit.descendants(member["pid"])])
    for member in members:
        shutil.rmtree(cluster.dir / member["dir"])
        if backup:
            shutil.copytree(backup / str(member["id"]), cluster.dir / member["dir"])
    cluster.up()


def recover(cluster, saver):
    """Ends the script with its bug, unless the recovery succeeds and the saves then do."""
    done = cluster.sheaf("recover")
    if done.returncode or not saver.goes_on():
        kit.verdict(False, f"no save succeeds after `sheaf recover`, which gave {done.returncode}: {done.stderr[-300:]}")
