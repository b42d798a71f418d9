#!/usr/bin/python3
"""Rows 5 and 57. An open fails on all ranks if they name several files, and some would not get their own.
One file may be spelt in several ways."""
from steps import Folder, take, verdict


def outcome(store_of, opening):
    """How many calls fail, on both ranks together."""
    folder = Folder()
    for name in "one", "two":
        (folder.dir / name).mkdir()
    (folder.dir / "link").symlink_to("one")
    # ROMIO creates only rank 0's file.
    (folder.dir / "one/1.log").touch()
    steps = [step.format(dir=folder.dir) for step in opening]
    done = take(folder, steps, mpi="mpich", cwd=folder.dir, **store_of(folder))
    return len(done.failures())


def apart(first, second):
    return [f"0: open a world new {first}", f"1: open a world new {second}"]


SEVERAL = {
    "names": apart("one/0.rst", "one/1.rst"),
    "directories": ["0: chdir one", "1: chdir two", "open a world new f.rst"],
    "only the second is Sheaf's": apart("one/f.log", "one/f.rst"),
    "only the first is": apart("one/f.rst", "one/f.log"),
    "a prefix on the first": apart("sheaf:g", "one/f.rst"),
}
ONE = {
    "a whole path": apart("one/f.rst", "{dir}/one/f.rst"),
    "a link": apart("one/f.rst", "link/f.rst"),
    "directories": ["1: chdir two", *apart("one/f.rst", "../one/f.rst")],
    "none is Sheaf's": apart("one/0.log", "one/1.log"),
}
STORES = {"stored": lambda _: {"SHEAF_FILES": "*.rst"}, "paths": lambda _: {"SHEAF_PATHS": "*.rst"}}
problems = []
for kind, store_of in STORES.items():
    problems += [f"{kind}: {how} was let through" for how, steps in SEVERAL.items() if outcome(store_of, steps) != 2]
    saving = ["write_all a 0+ 4 a", "close a"]
    problems += [f"{kind}: {how} was refused" for how, steps in ONE.items() if outcome(store_of, [*steps, *saving])]

folder = Folder()
for rank, letter in enumerate("ab"):
    (folder.dir / f"{rank}.rst").write_text(letter * 4)
reading = [*(f"{rank}: open a world read {rank}.rst" for rank in (0, 1)), "read a 0 4 => read", "close a"]
read = take(folder, reading, mpi="mpich", cwd=folder.dir, SHEAF_PATHS="*.rst").of("read", "found")
problems += [f"readers of their own ordinary files got {read}"] * (read != ["a*4", "b*4"])
verdict(not problems, "; ".join(problems) or "only opens of several files failed")
