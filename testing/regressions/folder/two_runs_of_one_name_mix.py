#!/usr/bin/python3
"""Two runs of two ranks have one SHEAF_JOB. Rank 1 of the first is late, as is rank 0 of the second. No save may succeed with bytes of both."""
from trap import *

folder, load, shared_name = Folder(), whole(MiB), uuid.uuid4().hex


def run_without(late):
    job = Job(folder, 2, patience=20, wrap=lambda rank: ["sh", "-c", "exec sleep 900"] * (rank == late), SHEAF_JOB=shared_name)
    atexit.register(job.__exit__)
    return job, [late]


def statuses():
    return [job.finish(without=late).status for job, late in runs]


def call(words_of):
    for seed, (job, _) in enumerate(runs, 1):
        job.start(*words_of(seed))
    return statuses()


runs = [run_without(1), run_without(0)]
try:
    joined = statuses()
except Hung:
    verdict(True, "each run waits for its own rank")
if joined != [OK, OK]:
    verdict(True, f"the joins gave {joined}")
call(lambda seed: ["load", load])
call(lambda seed: ["fill", seed])
saved = call(lambda seed: ["write", "f", 1])
verdict(OK not in saved, f"one rank of each run saved one checkpoint together, with {list(map(name, saved))}")
