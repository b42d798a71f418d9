#!/usr/bin/python3
"""Promise 41. As `edited_flat_file_counts_towards_keep`, but the user imports the file at once, and no save has been refused.
In the control he has not edited it, and the first checkpoint must expire."""
from trap import *


def kept_after_import(edit):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, whole(MiB), "f", 1, 2)
    with open(folder.dir / "f", "r+b") as file:
        file.write(edit)
    require(folder.sheaf("import", folder.dir / "f", "f").returncode == 0, "the import failed")
    return kept(folder, "f")


require(kept_after_import(b"") == [2, 3], "the control went wrong")
found = kept_after_import(b"edit")
verdict(found == [1, 2, 3], f"after the import the file has {found}")
