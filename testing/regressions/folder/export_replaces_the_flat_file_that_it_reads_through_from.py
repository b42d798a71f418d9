#!/usr/bin/python3
"""Rows 34, 42 and 43: SHEAF_FROM is never changed, and a flat file is never replaced by an older checkpoint.

An export refuses the flat file of its own store. But one that reads the file through SHEAF_FROM replaces it with an older checkpoint.
The export then passes for Sheaf's own file, and `sheaf rm` removes it. With CONTROL=1 the folder is named as the store.
"""
import os

from trap import Folder, MiB, require, saves, verdict, whole

folder = Folder(SHEAF_FORMAT="flat")
saves(folder, whole(MiB), "f", 1, 2)
reader = folder if os.environ.get("CONTROL") else Folder(SHEAF_FROM=str(folder.dir))
exported = reader.sheaf("export", "f", folder.dir / "f", "--checkpoint", 1)
require(folder.sheaf("rm", "f").returncode == 0, "`sheaf rm` fails")
is_left = (folder.dir / "f").exists()
verdict(exported.returncode != 0 or is_left,
        f"the export exits with {exported.returncode}, and after `sheaf rm` its file is {'there' if is_left else 'gone'}")
