"""Runs hdf5_two_opens.c or hdf5_two_groups.c, for the scripts about a job that has an HDF5 file open twice."""
from steps import Cluster, Folder, Launch, Plain, hdf5_program, require, verdict


def reads(source, store, name, case):
    with Launch(store, [hdf5_program(source), name, *case.split()], 3) as job:
        require(job.ends() and job.process.returncode == 0, f"{case} went wrong: {job.err()[-300:]}")
        return job.out().strip()


def judge(*cases, source="hdf5_two_opens.c"):
    require(all(reads(source, Plain, "f.h5", case) == "1 2 3" for case in cases), "plain MPI is wrong too")
    with Cluster(servers=3, aggregators=0) as cluster:
        found = {case: [reads(source, store, "sheaf:f.h5", case) for store in (Folder(), cluster)] for case in cases}
    verdict(all(it == ["1 2 3"] * 2 for it in found.values()), f"in a folder and on servers, rank 0 must read 1 2 3: {found}")
