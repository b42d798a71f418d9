#!/usr/bin/python3
"""Promise 89. The first rank of an HDF5 reader is stopped until its job's writer has stopped waiting for it, and has written. Neither
that rank nor the reader's other one may then read the old value. A reader that was only idle for as long must keep its version."""
import signal
import time

from hdf5_cell import FAILED, READERS, CellJob
from steps import Cluster, Folder, require, send, verdict

with (Cluster(servers=3, aggregators=0) as cluster, CellJob(cluster, "sheaf:f.h5", 1) as job,
      CellJob(cluster, "sheaf:idle.h5", 1) as idle_on_servers, CellJob(folder := Folder(), "sheaf:idle.h5", 1) as idle_in_folder):
    idle = {cluster: idle_on_servers, folder: idle_in_folder}
    require(all(each.reads() == [1, 1] for each in [job, *idle.values()]), "the readers did not find their files")
    for store in idle:
        with CellJob(store, "sheaf:idle.h5", 7) as other:
            require(other.reads() == [7, 7], "the other job did not replace the file")
    first = job.answer(job.order(0, "pid"))
    send(first, signal.SIGSTOP)
    job.write(2)
    answers = [job.order(rank, "read") for rank in READERS]
    # Long enough for the rank that runs to read while the first is stopped.
    time.sleep(3)
    send(first, signal.SIGCONT)
    paused = [job.answer(path) for path in answers]
    # The second rank reads first, so that the first must ask the store on its behalf.
    kept = [each.answer(each.order(rank, "read")) for each in idle.values() for rank in reversed(READERS)]
verdict(set(paused) <= {2, FAILED} and set(kept) == {1},
        f"the paused reader must find 2 or fail with {FAILED}, and the idle ones find 1: {paused} {kept}")
