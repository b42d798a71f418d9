#!/usr/bin/python3
"""Promise 3. Ranks keep an HDF5 file open for reading, and have seen a write of their job's. Another job then replaces the file, and
their own writes to that one. They may get errors. They may get no byte of that other file."""
from hdf5_cell import FAILED, CellJob
from steps import Cluster, Folder, require, verdict


def later_reads(store):
    with CellJob(store, "sheaf:f.h5", 1) as job:
        require(job.reads() == [1, 1], "the readers did not find the file")
        job.write(2)
        require(job.reads() == [2, 2], "the readers did not follow their own job")
        with CellJob(store, "sheaf:f.h5", 7) as other:
            require(other.reads() == [7, 7], "the other job did not replace the file")
            after_other = job.reads()
        job.write(8)
        return after_other + job.reads()


with Cluster(servers=3, aggregators=0) as cluster:
    found = {"folder": later_reads(Folder()), "servers": later_reads(cluster)}
verdict(all(set(reads) <= {2, FAILED} for reads in found.values()), f"each read must give 2, or fail with {FAILED}: {found}")
