#!/usr/bin/python3
"""Rows 13 and 241, and "copy a checkpoint" in docs/folder.md: a status is true, and a copied checkpoint can be restarted from.

A model deletes its restart before each save, as PnetCDF does, and ends well. SHEAF_KEEP_EVERY has pinned checkpoint 2, whose directory is
copied to an archive. No job can start from that: "another job has deleted it and has not ended well". The mark of the delete has stayed
on the pinned checkpoint. With CONTROL=1 the model does not delete.
"""
import os

from steps import Folder, require, run, take, verdict

DELETE = [] if os.environ.get("CONTROL") else ["0: delete sheaf:f", "barrier world"]


def saving(letter):
    return ["open a world new sheaf:f", f"write_all a 0+ 200 {letter}", "close a"]


def problems_of(kind):
    store, archive = Folder(SHEAF_FORMAT=kind, SHEAF_KEEP_EVERY="2"), Folder()
    job = take(store, [*saving("a"), *DELETE, *saving("b"), *DELETE, *saving("c")], mpi="mpich")
    require(not job.failures() and job.process.returncode == 0, f"the model fails: {job.err()}")
    (archive.dir / "f.sheaf").mkdir()
    run("cp", "-a", store.dir / "f.sheaf/2", archive.dir / "f.sheaf")
    job = take(Folder(SHEAF_FROM=str(archive.dir)), ["open a world read sheaf:f", "0: read a 0 400 => read", "close a"], mpi="mpich")
    return [] if job.of("read", "found") == ["b*400"] else [f"{kind}: {job.err().split('.')[0]}"]


problems = problems_of("segments") + problems_of("flat")
verdict(not problems, "; ".join(problems) or "a job starts from the archive")
