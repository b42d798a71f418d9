#!/usr/bin/python3
"""Promise 10: a lost or damaged file costs only the checkpoints whose directories hold it. The newest checkpoint loses its description, or its
manifest. A job then rewrites the file from nothing, as H5Fcreate does: it opens it, sets its size to 0 and writes. That must succeed."""
from steps import *

PART = 2 * MiB
REWRITE = ["open a world new sheaf:f", "resize a 0", f"write_all a 0+ {PART} n", "close a"]


def is_rewritten(lose):
    folder = Folder()
    take(folder, ["open a world new sheaf:f", f"write_all a 0+ {PART} o", "close a"])
    lose(folder.dir / "f.sheaf/1")
    take(folder, REWRITE)
    return exported(folder, "f") == f"n*{2 * PART}"


def description(directory):
    (directory / "description").unlink()


def manifest(directory):
    objects = [path for path in directory.iterdir() if path.name != "description"]
    min(objects, key=lambda path: path.stat().st_size).unlink()


require(is_rewritten(lambda directory: None), "the control, with no damage, failed")
blocking = [lose.__name__ for lose in (description, manifest) if not is_rewritten(lose)]
verdict(not blocking, f"the rewrite fails after the loss of: {blocking}")
