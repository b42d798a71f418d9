#!/usr/bin/python3
"""Promise 41. `touch` and `cp -r` change the times of a flat file's images, and none of their bytes. The next save must leave only as many
checkpoints as the file keeps, or a folder with little room would be full."""
from trap import Folder, MiB, kept, run, saves, verdict, whole

load = whole(MiB)


def touched(folder):
    run("find", folder.dir, "-type", "f", "-exec", "touch", "-d", "1 hour", "{}", "+")
    return folder


def copied(folder):
    copy = Folder()
    run("cp", "-r", f"{folder.dir}/.", copy.dir)
    # Copies count as pinned.
    for number in 1, 2:
        copy.sheaf("unpin", "f", number)
    return copy


found = {}
for befall in touched, copied:
    original = Folder(SHEAF_FORMAT="flat")
    saves(original, load, "f", 1, 2)
    folder = befall(original)
    saves(folder, load, "f", 3)
    found[befall.__name__] = kept(folder, "f")
verdict(all(numbers == [2, 3] for numbers in found.values()), f"after save 3 the file has {found}")
