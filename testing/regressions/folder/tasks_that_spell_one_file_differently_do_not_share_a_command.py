#!/usr/bin/python3
"""docs/comparing.md: a launch's tasks share one command, unless their arguments differ or name other files or stores. Two tasks have
a working directory each, and both name `../input` and `../archive`, which are the same file and the same folder. Each does the whole
command, so an import fails or is saved twice, and a copy fails. With CONTROL=1 they have one directory.
"""
import os

from trap import RELEASE, SCRATCH, Folder, MiB, attempt, image, kept, verdict

store, archive = Folder(), Folder(SCRATCH / "archive")
(SCRATCH / "input").write_bytes(image(3 * MiB, 1))
places = [SCRATCH / name for name in (["one", "one"] if os.environ.get("CONTROL") else ["one", "two"])]
for place in places:
    place.mkdir(exist_ok=True)


def launch(*words):
    first, second = (["-n", 1, "-wdir", place, RELEASE / "sheaf", *words] for place in places)
    return attempt("mpiexec.mpich", *first, ":", *second, **store.env).returncode


found = launch("import", "../input", "f"), kept(store, "f"), launch("copy", "f", "--to", "../archive")
verdict(found == (0, [1], 0), f"the import's exit status, what it has saved, and the copy's exit status are {found}")
