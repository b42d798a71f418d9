#!/usr/bin/python3
"""What has been removed takes no room. A user has left notes in a checkpoint's directory, under names in Latin-1. `sheaf rm` must delete them with the
checkpoint. In the control the names are in UTF-8."""
import sys

sys.dont_write_bytecode = True
from trap import *


def left_after_rm(encoding):
    folder = Folder()
    saves(folder, layout(deal(MiB, 65536, 2), MiB), "sea", 1)
    name = os.fsdecode("é".encode(encoding))
    notes = folder.dir / "sea.sheaf/1" / name
    notes.mkdir()
    (notes / f"{name}.txt").write_text("a note")
    removed = folder.sheaf("rm", "sea")
    require(removed.returncode == 0, removed.stderr)
    return [ascii(str(path.relative_to(folder.dir))) for path in folder.dir.rglob("*") if path.is_file() and path.read_bytes() == b"a note"]


require(not left_after_rm("utf-8"), "the control failed")
left = left_after_rm("latin-1")
verdict(not left, f"left in the folder: {left}")
