#!/usr/bin/python3
"""Promises 9, 23 and 38. A job dies in its commit of `run/f`, and leaves its turn in run/f.sheaf. Whatever then becomes of the folder,
the next save must succeed, and its job must leave only checkpoints there. So must a first save, and `sheaf rm` must leave nothing."""
from trap import *

load = whole(MiB)


def as_it_is(folder):
    return folder, "run/f"


def without_own_dir(folder):
    shutil.rmtree(folder.dir / ".sheaf")
    return Folder(folder.dir / "run"), "f"


def in_a_copy(folder):
    copy = Folder()
    run("cp", "-a", folder.dir / "run/f.sheaf", copy.dir)
    return copy, "f"


def trouble(befall, numbers):
    first = Folder()
    saves(first, load, "run/f", *numbers)
    killed_save(first, whole(MiB, 1), "run/f", 2, "rename * -> run/f.sheaf/2")
    folder, file = befall(first)
    with Job(folder, 2) as job:
        saved = job.save(load, file, 3)
        job.leave()
        left = sorted(os.listdir(folder.dir / f"{file}.sheaf"))
    removed = folder.sheaf("rm", file)
    if saved.status != OK or left != [*map(str, numbers), "3"] or removed.returncode or (folder.dir / f"{file}.sheaf").exists():
        return f"{befall.__name__}: the save gave {name(saved.status)} and left {left}, and rm said {removed.stderr!r}"


found = [trouble(as_it_is, []), trouble(as_it_is, [1]), trouble(without_own_dir, [1]), trouble(in_a_copy, [1])]
verdict(not any(found), found)
