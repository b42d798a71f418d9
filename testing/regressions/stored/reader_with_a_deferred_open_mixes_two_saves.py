#!/usr/bin/python3
"""Promise 48: ranks that open an ordinary path together read one version. Under MPICH, a job opens step 1 of a file with the hint
romio_no_indep_rw, and reads it once another job has saved step 2. CONTROL=1 has that hint off."""
import os

from every_store import Paths, name_in
from steps import HERE, Launch, compiled, eventually, require, verdict

store = Paths()
command = [compiled(HERE / "deferred_open.c", cc="mpicc.mpich"), name_in(store, "rst")]


def finish(job):
    require(job.ends() and job.process.returncode == 0, f"a job failed: {job.err()[-300:]}")
    return sorted(job.out().split())


def save(step):
    with Launch(store, [*command, "save", step], 2, "mpich") as job:
        finish(job)


save(1)
with Launch(store, [*command, "read", "false" if os.environ.get("CONTROL") else "true"], 2, "mpich") as reader:
    require(eventually((reader.dir / "ready").exists, 100), f"the reader did not start: {reader.err()[-300:]}")
    save(2)
    (reader.dir / "go").touch()
    found = finish(reader)
verdict(found == ["1", "1"], f"the ranks of one open read the steps {found}")
