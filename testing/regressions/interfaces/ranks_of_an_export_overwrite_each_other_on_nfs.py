#!/usr/bin/python3
"""Row 293. The shares of a netCDF export meet within pages.
On NFS, no rank may write its stale copy of such a page over its neighbour's cells."""
import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Folder, require, shim, verdict

store = Folder()
(SCRATCH / "in").write_bytes(b"\x07" * 300_100)
places = ("a", 0, 100), ("b", 100, 300_000)
arrays = {name: {"dtype": "int8", "order": "C", "shape": [size], "offset": offset} for name, offset, size in places}
listed = {"version": 1, "byte_order": sys.byteorder, "arrays": arrays, "metadata": {}, "attributes": {}}
(SCRATCH / "in.sheaf.json").write_text(json.dumps(listed))
for words in ("import", SCRATCH / "in", "f"), ("export", "f", SCRATCH / "alone.nc"):
    done = store.sheaf(*words)
    require(done.returncode == 0, done.stderr)

client = shim(Path(__file__).resolve().parent / "whole_pages.c")
export = RELEASE / "sheaf", "export", "f", SCRATCH / "shared.nc"
done = store.sheaf("run", "-n", 3, "--nodes", 3, "--", "env", f"LD_PRELOAD={client}", *export)
require(done.returncode == 0 and done.stderr.count("a write to the draft") > 3, done.stderr)
wrong = sum(a != b for a, b in zip(*((SCRATCH / name).read_bytes() for name in ("alone.nc", "shared.nc")), strict=True))
verdict(not wrong, f"{wrong} bytes differ from those that one process exports")
