#!/usr/bin/python3
"""Promise 72. An export has died in its turn. Two more overtake it, one of them within the other's rename of the turn.
On ceph-fuse the loser must never look up the name that it was renaming to."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

folder, out, lost = Folder(), Folder().dir / "out", LostRenames()
(SCRATCH / "plain").write_bytes(b"plain")
require(folder.sheaf("import", SCRATCH / "plain", "f").returncode == 0, "an import fails")


def held_export(source):
    """An export that has come to its rename of `source`, and the gate that lets it go on."""
    gate = SCRATCH / new_name()
    held = {"LD_PRELOAD": f"{lost.shim}:{shim(KIT.parent / 'paths/trip.c')}", "TRIP": f"rename 0 {gate} {source}"}
    export = subprocess.Popen([RELEASE / "sheaf", "export", "f", out], env=os.environ | folder.env | lost.env | held)
    atexit.register(export.kill)
    require(eventually(Path(f"{gate}.ready").exists, 60), f"the export did not rename {source}")
    return export, gate


dead, _ = held_export("*/file")
dead.kill(), dead.wait(60)
(passing,) = out.parent.glob(".sheaf-export-*/*/file")
loser, gate = held_export(passing.parents[1])
require(folder.sheaf("export", "f", out).returncode == 0, "the winner fails")
gate.touch()
require(loser.wait(60) == 0 and out.read_bytes() == b"plain", "the loser fails")
left = [path.name for path in out.parent.iterdir() if path.is_dir()]
verdict(not lost.looked_up() and not left, f"the loser looked up {lost.looked_up()}, and {left} is left")
