#!/usr/bin/python3
"""Promise 65. A cell that no save has held has the array's _FillValue. A model changes that from -9 to -5 between two saves.
A flat image holds the -9 as bytes, which the next save must not inherit as if a rank had saved them.
It may be refused. CONTROL=1 uses `segments`."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, attempt, client, require, run, verdict  # noqa: E402

folder = Folder(SHEAF_FORMAT="segments" if os.environ.get("CONTROL") else "flat")
model = client(Path(__file__).resolve().parent / "masked_save.c")
first = run(model, 1, -9, **folder.env).strip()
require(first == "1 1 -9 -9", f"the first save gives {first}")
second = attempt(model, 2, -5, **folder.env)
if second.returncode == 3 and not os.environ.get("CONTROL"):
    is_explained = "_FillValue of t" in second.stdout
    again = run(model, 2, -9, **folder.env).strip()
    verdict(is_explained and again == "1 1 -9 -9", f"the save is refused: {second.stdout.strip()}. With -9 again, the array is {again}")
verdict(second.stdout.strip() == "1 1 -5 -5", f"with a _FillValue of -5, the array is {second.stdout.strip()}")
