#!/usr/bin/python3
"""Promise 65. A cell that no save has held has the array's _FillValue. A model changes that from -9 to -5 between two saves.
A flat image holds the -9 as bytes, which the next save inherits as if a rank had saved them. CONTROL=1 uses `segments`."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, client, require, run, verdict  # noqa: E402

folder = Folder(SHEAF_FORMAT="segments" if os.environ.get("CONTROL") else "flat")
model = client(Path(__file__).resolve().parent / "masked_save.c")
first = run(model, 1, -9, **folder.env).strip()
require(first == "1 1 -9 -9", f"the first save gives {first}")
second = run(model, 2, -5, **folder.env).strip()
verdict(second == "1 1 -5 -5", f"with a _FillValue of -5, the array is {second}")
