#!/usr/bin/python3
"""Promise 10: a lost or damaged file costs only the checkpoints whose directories hold it. The newest checkpoint loses its description, or its
manifest. A job then rewrites the file from nothing, as H5Fcreate does: it opens it, sets its size to 0 and writes. That must succeed.
A job that first reads the file, or changes only a part of it, must fail and commit nothing."""
from steps import *

PART = 2 * MiB
REWRITE = ["open a world new sheaf:f", "resize a 0", f"write_all a 0+ {PART} n", "close a"]
NEEDS_OLD_BYTES = [["read a 0 8"], ["write_all a 0+ 4 n"], [f"write_all a 8+ {16 * MiB} n"], ["resize a 100"]]


def is_rewritten(lose):
    folder = Folder()
    take(folder, ["open a world new sheaf:f", f"write_all a 0+ {PART} o", "close a"])
    lose(folder.dir / "f.sheaf/1")
    for steps in NEEDS_OLD_BYTES * (exported(folder, "f") is None):
        job = take(folder, ["open a world new sheaf:f", *steps, "close a"])
        if not job.failures() or exported(folder, "f") is not None:
            verdict(False, f"after the loss of the {lose.__name__}, {steps} passed, and the file has {exported(folder, 'f')}")
    take(folder, REWRITE)
    return exported(folder, "f") == f"n*{2 * PART}"


def description(directory):
    (directory / "description").unlink()


def manifest(directory):
    # On some file systems a directory has a smaller size than any file.
    objects = [path for path in directory.iterdir() if path.is_file() and path.name != "description"]
    min(objects, key=lambda path: path.stat().st_size).unlink()


require(is_rewritten(lambda directory: None), "the control, with no damage, failed")
blocking = [lose.__name__ for lose in (description, manifest) if not is_rewritten(lose)]
verdict(not blocking, f"the rewrite fails after the loss of: {blocking}")
