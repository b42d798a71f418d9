#!/usr/bin/python3
"""A job that is killed must not stop its successor. DIR/run/f is the file `run/f` of the store DIR, and `f` of the store DIR/run.
A job dies in its commit through one of them, just before or just after its rename. The next job saves through the other."""
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from trap import *

SIZE = 2 * MiB
load = whole(SIZE)


def trouble(case):
    dies_in, action = case
    outer = Folder(SHEAF_FORMAT="flat")
    saves(outer, load, "run/f", 1)
    ways = [(outer, "run/f"), (Folder(outer.dir / "run"), "f")]
    (first, its_name), (second, other_name) = ways if dies_in == "outer" else reversed(ways)
    killed_save(first, layout(deal(SIZE, 65536, 1), SIZE), its_name, 2, f"rename * -> {its_name}.sheaf/2", action)
    saved = save(second, load, other_name, 3)
    # A restart through the first store must find nothing of the dead job left to publish.
    found = restart(first, load, its_name)
    is_shown = (outer.dir / "run/f").read_bytes() == image(SIZE, 3)
    if (saved.status, found.number, found.wrong, is_shown) != (OK, 3, 0, True):
        return f"{action} in the {dies_in} store: the save gave {name(saved.status)}, and a restart {found.number}"


client(KIT / "rank.c"), shim(HERE / "trap.c")
with ThreadPoolExecutor() as pool:
    troubles = [it for it in pool.map(trouble, product(["outer", "inner"], ["kill", "killafter"])) if it]
verdict(not troubles, f"saves through the other store that went wrong: {troubles}")
