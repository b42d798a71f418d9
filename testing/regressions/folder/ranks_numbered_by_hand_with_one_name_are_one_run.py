#!/usr/bin/python3
"""A limit that no design removes. Two runs whose ranks are numbered by hand have one SHEAF_JOB and size. Rank 1 of the first is late, as
is rank 0 of the second. The two that are there have the very inputs of one run, so they must be one: with one outcome, and each one's
bytes."""
import atexit

from trap import OK, SCRATCH, Folder, Job, MiB, deal, image, layout, verdict

folder = Folder()
halves = deal(MiB, MiB // 2, 2)


def run_without(late):
    job = Job(folder, 2, wrap=lambda rank: ["sh", "-c", "exec sleep 900"] * (rank == late), SHEAF_JOB="model")
    atexit.register(job.__exit__)
    return job, [late]


def statuses():
    return [job.finish(without=late).status for job, late in runs]


def call(words_of):
    for seed, (job, _) in enumerate(runs, 1):
        job.start(*words_of(seed))
    return statuses()


runs = [run_without(1), run_without(0)]
joined = statuses()
call(lambda seed: ["load", layout(halves, MiB)])
call(lambda seed: ["fill", seed])
saved = call(lambda seed: ["write", "f", 1])
is_exported = folder.sheaf("export", "f", SCRATCH / "f").returncode == 0
is_right = is_exported and (SCRATCH / "f").read_bytes() == image(MiB, 1)[:MiB // 2] + image(MiB, 2)[MiB // 2:]
verdict(joined == saved == [OK, OK] and is_right, f"the joins gave {joined} and the saves {saved}; the bytes are right: {is_right}")
