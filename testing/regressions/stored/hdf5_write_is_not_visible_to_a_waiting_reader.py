#!/usr/bin/python3
"""Promises 89 and 3. Ranks keep an HDF5 file open for reading while others of their job open it three times to write it. Each reader must
see each write, also if the writer has closed the file by then. A reader of another job must keep its version, and hold nobody up."""
import time
from concurrent.futures import ThreadPoolExecutor

from steps import HERE, SCRATCH, Cluster, Folder, Launch, Plain, eventually, hdf5_program, new_name, require, shim, verdict

program = hdf5_program("hdf5_readers.c")
deaf = shim(HERE / "no_listening.c")
CASES = ["low last before", "low last after", "all last after", "apart last before", "low all after"]


def output(job):
    require(job.ends() and job.process.returncode == 0, f"the job went wrong: {job.err()[-300:]}")
    return job.out().strip()


def reads(store, name, case, **settings):
    with Launch(store, [program, name, *case.split()], 3, **settings) as job:
        return output(job)


def read_by_another_job(store):
    """The first job leaves 3 in the cell. The last one makes the file anew, and leaves 0."""
    flag = SCRATCH / new_name(8)
    reads(store, "sheaf:other.h5", "low last before")
    with Launch(store, [program, "sheaf:other.h5", "low", "none", "never", flag], 3) as reader:
        require(eventually(flag.with_suffix(".ready").exists, 100), f"the reader did not open the file: {reader.err()[-300:]}")
        reads(store, "sheaf:other.h5", "last low after")
        # Long enough for the reader to look for writers twice.
        time.sleep(5)
        flag.touch()
        return output(reader)


require(all(reads(Plain, "f.h5", case) == "1 2 3" for case in CASES), "plain MPI is wrong too")
found = {}
with Cluster(servers=3, aggregators=0) as cluster, ThreadPoolExecutor(2) as pool:

    def check(where, store):
        for number, case in enumerate(CASES):
            found[where, case] = reads(store, f"sheaf:{number}.h5", case)
        found[where, "ranks that cannot listen"] = reads(store, "sheaf:alone.h5", "low last after", preload=[deaf])
        return read_by_another_job(store)

    others = list(pool.map(check, ["folder", "servers"], [Folder(), cluster]))
verdict(set(found.values()) == {"1 2 3"} and others == ["3 3 3"] * 2,
        f"the job's readers must find 1 2 3, and another job's 3 3 3: {found} {others}")
