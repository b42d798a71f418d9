#!/usr/bin/python3
"""Promises 23, 53 and 58: a rank of a writer, of a rival and of a reader is each stopped for longer than any lease, while another job
saves. They may get errors afterwards. They may not get wrong bytes, commit over the other job, or hold it up."""
import signal
import time

from every_store import contents, name_in, on_every_store
from steps import MiB, Steps, runs, send, take, verdict

PAUSE_SECONDS = 50
SIZE = 3 * MiB


def problems_of(store):
    problems = []

    def save(file, letter):
        job = take(store, [f"open a world new {name_in(store, file)}", "resize a 0", f"0: write a 0 {SIZE} {letter}", "close a"])
        seconds = sum(line["seconds"] for line in job.lines() if line["rank"] == 0)
        if job.failures() or seconds >= 30:
            problems.append(f"the other job's save took {seconds} s, and failed in {job.failures()}")

    def writer_of(file):
        opening = f"open a world old {name_in(store, file)} => open"
        return Steps(store, [opening, f"write a 0+ {2 * MiB} w", "pause stopped", "close a => close"])

    save("own", "a")
    save("shared", "a")
    reading = [f"open a world read {name_in(store, 'shared')} => open", "pause stopped", f"read a 0 {SIZE} => read", "close a"]
    with writer_of("own") as writer, writer_of("shared") as rival, Steps(store, reading) as reader:
        jobs = [writer, rival, reader]
        for job in jobs:
            job.reach("stopped")
            send(job.of("open", "pid")[0], signal.SIGSTOP)
        for letter in "bcdef":
            save("shared", letter)
            time.sleep(PAUSE_SECONDS / 5)
        for job in jobs:
            send(job.of("open", "pid")[0], signal.SIGCONT)
            job.go("stopped")
        for job in jobs:
            job.finish()

    reads = list(zip(reader.of("read"), reader.of("read", "found"), strict=True))
    if len(reads) != 2 or any(error == 0 and found != f"a*{SIZE}" for error, found in reads):
        problems.append(f"the reader got {reads}")
    closes = writer.of("close")
    own = runs(contents(store, "own"))
    if len(closes) != 2 or len(set(closes)) != 1 or own != (f"w*{4 * MiB}" if closes == [0, 0] else f"a*{SIZE}"):
        problems.append(f"the writer's close gave {closes}, and left {own}")
    shared = runs(contents(store, "shared"))
    if 0 in rival.of("close") or shared != f"f*{SIZE}":
        problems.append(f"the overtaken close gave {rival.of('close')}, and left {shared}")
    return problems


problems = on_every_store(problems_of)
verdict(not problems, problems[:3] or "nothing was mixed, and nobody was held up")
