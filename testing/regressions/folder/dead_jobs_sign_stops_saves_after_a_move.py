#!/usr/bin/python3
"""Promises 9, 23 and 38, with one store and one user. A job dies in its commit of `run/f`. Its user then renames the directory, or takes
a snapshot with hard links and deletes `.sheaf`. No job runs, so the next save, and `sheaf rm`, must succeed."""
from concurrent.futures import ThreadPoolExecutor

from trap import *

load = whole(MiB)


def renamed(folder):
    (folder.dir / "run").rename(folder.dir / "run2")
    return folder, "run2/f"


def moved_out(folder):
    other = Folder()
    (folder.dir / "run/f.sheaf").rename(other.dir / "f.sheaf")
    return other, "f"


def snapshot_then_tidied(folder):
    run("cp", "-al", folder.dir, folder.dir.with_suffix(".snapshot"))
    shutil.rmtree(folder.dir / ".sheaf")
    return folder, "run/f"


def trouble(befall, dies=True):
    first = Folder()
    saves(first, load, "run/f", 1)
    if dies:
        killed_save(first, whole(MiB, 1), "run/f", 2, "rename * -> run/f.sheaf/2", "killafter")
    folder, file = befall(first)
    require(restart(folder, load, file).status == OK, "the restart failed")
    saved = save(folder, load, file, 3)
    if saved.status != OK:
        return f"{befall.__name__}: {name(saved.status)} after {saved.seconds} s ({saved.error})"


CASES = [renamed, moved_out, snapshot_then_tidied]
require(not any(trouble(case, dies=False) for case in CASES), "the control failed")
with ThreadPoolExecutor() as pool:
    found = [it for it in pool.map(trouble, CASES) if it]
verdict(not found, "; ".join(found) or "all saves succeeded")
