#!/usr/bin/python3
"""Rows 131 and 149: `import` brings back the attributes, and a command that fails says why. The list is edited by hand. An attribute
that is put beside "attributes", and not within, is dropped without a word. Arrays that lie in another order than that of their names are
refused by a message that names neither an array, nor the offset or the order. With CONTROL=1 both lists are as `export` writes them."""
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Folder, require, verdict

CONTROL = bool(os.environ.get("CONTROL"))
folder, problems = Folder(), []


def imported(offsets, metadata):
    arrays = {name: {"dtype": "float64", "order": "C", "shape": [2], "offset": offset} for name, offset in offsets.items()}
    listed = {"version": 1, "byte_order": "little", "arrays": arrays, "metadata": metadata, "attributes": {}}
    (SCRATCH / "in").write_bytes(bytes(32))
    (SCRATCH / "in.sheaf.json").write_text(json.dumps(listed))
    return folder.sheaf("import", SCRATCH / "in", "f")


scale = {"scale_factor": 0.5}
described = {"dimensions": ["x"], "attributes": scale} if CONTROL else {"dimensions": ["x"], "attributes": {}} | scale
done = imported({"height": 0, "speed": 16}, {"height": described})
if done.returncode == 0:
    require(folder.sheaf("export", "f", SCRATCH / "out").returncode == 0, "the export failed")
if "scale_factor" not in done.stderr and (done.returncode or "scale_factor" not in (SCRATCH / "out.sheaf.json").read_text()):
    problems.append(f"scale_factor is dropped, and the import says {done.stderr.strip()!r}")

done = imported({"height": 0, "speed": 16} if CONTROL else {"speed": 0, "height": 16}, {})
if done.returncode and not any(word in done.stderr for word in ["height", "speed", "offset", "order"]):
    problems.append(f"arrays in another order get {done.stderr.strip().rpartition(': ')[2]!r}")
verdict(not problems, "; ".join(problems) or "each list is imported whole, or refused with its cause")
