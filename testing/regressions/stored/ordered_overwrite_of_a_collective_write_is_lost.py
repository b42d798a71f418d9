#!/usr/bin/python3
"""Promises 47 and 55: a close commits what was written last. Rank 1 writes over a collective write where MPI promises the order: over its
own part, over another's after a sync, or in atomic mode. Barriers of only some ranks follow, and perhaps a second handle's write."""
import itertools

import numpy as np
from every_store import contents, name_in, on_every_store
from steps import MiB, Steps, verdict

ORDERINGS = {"own": [], "synced": ["sync a", "barrier world", "sync a"], "atomic": []}
# A block's length, and how many bytes each rank writes.
SHAPES = [(MiB, MiB), (4, 560_000), (4, 4000)]
CASES = dict(enumerate(itertools.product(ORDERINGS, SHAPES, [False, True])))


def steps_of(path, ordering, shape, has_second_handle):
    block, length = shape
    steps = [f"open a world new {path}"]
    if ordering == "atomic":
        steps += ["atomic a"]
    steps += [f"view a 0+ {block} {4 * block}", f"write_all a 0 {length} a"]
    if ordering != "own":
        steps += [f"view a 0 {block} {4 * block}"]
    steps += [*ORDERINGS[ordering], "meet", f"1: write a 0 {length} b"]
    for pair in ["0,1", "2,3", "0,1"]:
        steps += [f"{pair}: barrier pair", "meet", f"1: read a 0 {length}", "meet"]
    if has_second_handle:
        steps += [f"2: open b self old {path}", f"2: write b {5 * MiB} 9 c", "2: close b", "meet"]
    return [*steps, "close a"]


def image_of(ordering, shape, has_second_handle):
    block, length = shape
    blocks = np.full((length // block, 4, block), ord("a"), np.uint8)
    blocks[:, 1 if ordering == "own" else 0] = ord("b")
    image = blocks.tobytes()
    return image.ljust(5 * MiB, b"\0") + b"c" * 9 if has_second_handle else image


def problems_of(store):
    steps = [step for index, case in CASES.items() for step in steps_of(name_in(store, f"f{index}"), *case)]
    with Steps(store, steps, ranks=4) as job:
        problems = job.finish(400).failures()
    reads = [line for line in job.lines() if steps[line["step"]].startswith("1: read")]
    if [line["found"] for line in reads] != [f"b*{length}" for _, (_, length), _ in CASES.values() for _ in range(3)]:
        problems.append(f"rank 1 does not read what it wrote: {[line['found'] for line in reads]}")
    return problems + [f"{case} leaves wrong bytes" for index, case in CASES.items() if contents(store, f"f{index}") != image_of(*case)]


problems = on_every_store(problems_of)
verdict(not problems, problems[:3] or f"all {len(CASES)} cases are right on each store")
