#!/usr/bin/python3
"""Promises 10, 13 and 43: on one node SHEAF_FROM is a bare mount point, or is not set. The job may be refused, or read through the other node.
A whole checkpoint must not be called CORRUPT or NOT_COMMITTED, and a first partial save must not commit zeros in its place."""
from trap import *

SIZE = 64 * MiB
PATCH = [[(0, 10)], []]
RIGHT = Model().after(deal(SIZE, 65536, 2), SIZE, 5).after(PATCH, SIZE, 6)
other, bare, load = Folder(), Folder(), whole(SIZE)
saves(other, load, "f", 5)


def wrong_answers(odd_rank, its_from):
    wrap = lambda rank: ["env", f"SHEAF_FROM={its_from}"] if rank == odd_rank else []
    with Job(Folder(SHEAF_FROM=str(other.dir)), 2, wrap=wrap) as job:
        if job.joined.status == INVALID:
            return []
        read, saved = job.read(load, "f"), job.save(layout(PATCH, SIZE), "f", 6)
        found = [f"the {what} gave {name(it.status)}" for what, it in [("read", read), ("save", saved)] if it.status in (CORRUPT, NOT_COMMITTED)]
        if saved.status == OK and (wrong := job.read(load, "f", 6, RIGHT).wrong):
            found.append(f"the save committed {wrong} wrong bytes")
        return [f"on node {odd_rank} it is {'empty' if its_from else 'not set'}: {', '.join(found)}"] * bool(found)


require(not wrong_answers(1, other.dir), "the control failed")
wrong = [it for rank in (0, 1) for its_from in (bare.dir, "") for it in wrong_answers(rank, its_from)]
verdict(not wrong, "; ".join(wrong) or "no answer was wrong")
