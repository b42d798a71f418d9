#!/usr/bin/python3
"""Rows 65 and 64: a rank may list an array with a count of 0. Five cells are dealt to four ranks in shards of two, so the last has no cell,
and a start of 6. The save is INVALID on all ranks. CONTROL=1 gives that rank a start of 5."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, client, require, verdict  # noqa: E402
from common import HERE  # noqa: E402

done = Folder().sheaf("run", "-n", 4, "--", client(HERE / "shards.c"), 5, *["clamped"] * bool(os.environ.get("CONTROL")))
require(len(done.stdout.split()) == 8, done.stderr)
verdict(set(done.stdout.split()) == {"0"}, f"(save, load) gave {set(done.stdout.splitlines())} {' '.join(done.stderr.split())[-130:]}")
