#!/usr/bin/python3
"""Promise 41. A file keeps 12 checkpoints, and the third of those loses its bytes. After the next save 12 whole ones must be there."""
from trap import *

folder, load = Folder(SHEAF_KEEP="12"), whole(MiB)
saves(folder, load, "f", *range(1, 13))
max((folder.dir / "f.sheaf/3").iterdir(), key=lambda path: path.stat().st_size).unlink()
saves(folder, load, "f", 13)
after_damage = kept(folder, "f")
saves(folder, load, "f", 14)
found = [after_damage, kept(folder, "f")]
verdict(found == [list(range(1, 14)), list(range(2, 15))], f"after saves 13 and 14 the file has {found}")
