"""Jobs of one rank that a process's threads share, for reads that are tied to no open file.

A job makes one call at a time, so each thread borrows its own. The pool leaves a job that has been
idle for a moment, because worker processes are often killed without warning, and the catalog would
then keep the records of their jobs.
"""

import atexit
import os
import threading
from collections.abc import Callable
from typing import TypeVar

from ._errors import PeerLost
from ._job import Job

T = TypeVar("T")

# In a folder, each job has an aggregator, with that aggregator's memory.
MOST_JOBS = 4
IDLE_SECONDS = 2.0


class _Pool:
    def __init__(self) -> None:
        self.turns = threading.Semaphore(MOST_JOBS)
        self.lock = threading.Lock()
        self.idle: list[tuple[str | None, Job]] = []
        self.timer: threading.Timer | None = None

    def take(self, location: str | None) -> Job:
        with self.lock:
            for index, (known, _) in enumerate(self.idle):
                if known == location:
                    return self.idle.pop(index)[1]
            if self.idle:
                self.idle.pop()[1].leave()
        return Job.alone(location)

    def give_back(self, location: str | None, job: Job) -> None:
        with self.lock:
            self.idle.append((location, job))
            if self.timer:
                self.timer.cancel()
            self.timer = threading.Timer(IDLE_SECONDS, self.leave_idle)
            self.timer.daemon = True
            self.timer.start()

    def leave_idle(self) -> None:
        with self.lock:
            while self.idle:
                self.idle.pop()[1].leave()

    def lend(self, location: str | None, call: Callable[[Job], T]) -> T:
        with self.turns:
            job = self.take(location)
            try:
                result = call(job)
            except BaseException:
                job.leave()
                raise
            self.give_back(location, job)
            return result


# The last pool is this process's own. A forked child lacks the threads of its parent's pool, so it
# must neither use that pool nor drop it.
_pools = [_Pool()]
os.register_at_fork(after_in_child=lambda: _pools.append(_Pool()))
atexit.register(lambda: _pools[-1].leave_idle())


def with_job(location: str | None, call: Callable[[Job], T]) -> T:
    """Lends `call` a job on this folder or cluster file."""
    try:
        return _pools[-1].lend(location, call)
    except PeerLost:
        # The job was declared lost while this process was paused, and so were any idle ones.
        _pools[-1].leave_idle()
        return _pools[-1].lend(location, call)
