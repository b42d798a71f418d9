#!/usr/bin/python3
"""Promise 90. FILE.incomplete inherits from FILE. Each must stay whole when the other is removed, also if their formats differ."""
import time

from hdf5_endings import Cluster, Folder, Run, hdf5_program, require, verdict

program = hdf5_program("hdf5_last_steps.c")
DATASET = 1600000
WANTED = {"": b"o" * 2 * DATASET, ".incomplete": b"n" * DATASET + b"o" * DATASET}
left = []


def leave_each(store, where, first, second):
    for kept, removed in ("", ".incomplete"), (".incomplete", ""):
        jobs = Run(program, "sheaf:", store, f"{where}-{first}-{second}-{len(kept)}")
        jobs.job(int.from_bytes(b"oooo"), "create a b close finalize", SHEAF_FORMAT=first)
        jobs.job(int.from_bytes(b"nnnn"), "open a finalize", SHEAF_FORMAT=second)
        require(store.sheaf("rm", jobs.name + removed).returncode == 0, f"there is no {jobs.name}{removed}")
        left.append((jobs, kept))


with Cluster(servers=3, aggregators=0) as cluster:
    leave_each(cluster, "servers", "segments", "segments")
    reclaimed_by = time.monotonic() + 30
    for formats in ("segments", "segments"), ("flat", "flat"), ("flat", "segments"), ("segments", "flat"):
        leave_each(Folder(), "folder", *formats)
    time.sleep(max(0, reclaimed_by - time.monotonic()))
    wrong = [jobs.name + kept for jobs, kept in left
             if WANTED[kept] not in jobs.stored_bytes(kept) or jobs.store.sheaf("verify", jobs.name + kept).returncode]
verdict(not wrong, f"of {len(left)} files, these are wrong: {wrong}")
