#!/usr/bin/python3
"""Promises 55 and 140: a close commits what its handle wrote. One open writes "a", and another of the job then writes "b" over it and
closes first. A barrier orders the two, or one process makes both."""
from every_store import contents, name_in, on_every_store
from steps import new_name, require, runs, take, verdict

LATER = ["3: open b self old {}", "3: write b 0 100 b", "3: close b", "meet"]
CASES = {
    "a pair, then another rank": ["0,1: open a pair old {}", "0,1: write_all a 0+ 50 a", "barrier world", *LATER, "0,1: close a"],
    "one rank, then another": ["0: open a self old {}", "0: write a 0 100 a", "barrier world", *LATER, "0: close a"],
    "a barrier of just the two": ["2: open a self old {}", "2: write a 0 100 a", "barrier pair", *LATER, "2: close a"],
    "one process": ["open a world old {}", "0,1: open b pair old {}", "0: write a 0 100 a", "0: write b 0 100 b",
                    "0,1: close b", "close a"],
}


def left_by(store, steps):
    file = new_name()
    steps = ["open a world new {}", "write_all a 0+ 25 o", "close a", *steps]
    job = take(store, [step.format(name_in(store, file)) for step in steps], ranks=4)
    require(job.process.returncode == 0 and not job.failures(), f"a job went wrong: {job.failures()} {job.err()[-300:]}")
    return runs(contents(store, file))


def problems(store):
    found = {case: left_by(store, steps) for case, steps in CASES.items()}
    return [f"{case} left {left}" for case, left in found.items() if left != "b*100"]


wrong = on_every_store(problems)
verdict(not wrong, "; ".join(wrong) or "the later write won in each case")
