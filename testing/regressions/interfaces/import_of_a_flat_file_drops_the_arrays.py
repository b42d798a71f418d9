#!/usr/bin/python3
"""Promise 72, and the guide's "`sheaf import` reads" the list beside a flat file. While a flat save changes that list, and after a job has
died then, the list is a stand-in that has no attributes, or no arrays. An import must refuse it, as it does an unfinished export's,
and never commit a checkpoint that has lost them."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from trap import *


def source(step, cells):
    path = SCRATCH / f"step-{step}"
    path.write_bytes(image(8 * cells, step))
    Path(f"{path}.sheaf.json").write_text(json.dumps({
        "version": 1, "byte_order": "little", "arrays": {"h": {"dtype": "float64", "order": "C", "shape": [cells], "offset": 0}},
        "metadata": {"h": {"dimensions": ["x"], "attributes": {"units": "m"}}}, "attributes": {"step": step}}))
    return path


def lost(dies, cells):
    """What the guide's `sheaf import DIR/FILE FILE` has lost, after a second save with so many cells."""
    folder = Folder(SHEAF_FORMAT="flat")
    require(folder.sheaf("import", source(1, 1000), "sea").returncode == 0, "the first save failed")
    trap = Trap(folder).on("rename */arrays-after -> *", "kill" if dies else "pass")
    second = folder.sheaf("import", source(2, cells), "sea", **trap.env if dies else {})
    require(bool(second.returncode) == dies, "the second save did not end as it should")
    if folder.sheaf("import", folder.dir / "sea", "sea").returncode:
        return []
    newest = json.loads(folder.sheaf("ls", "sea", "--json").stdout)["files"][0]["checkpoints"][-1]
    return [what for what in ("arrays", "attributes") if not newest.get(what)]


require(not lost(False, 1000) and not lost(False, 2000), "the control, in which no job dies, failed")
same, other = lost(True, 1000), lost(True, 2000)
verdict(not same and not other, f"a successful import lost {same} after a save of the same arrays, and {other} after one of others")
