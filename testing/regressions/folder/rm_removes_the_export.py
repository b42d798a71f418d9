#!/usr/bin/python3
"""Promise 11. To keep fewer checkpoints, docs/folder.md says to export the file, remove it, and import it again. A user who is in the folder
exports it under its own name. Either the export must be refused, or `sheaf rm` must leave it. In the control the export has another name."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def survives(name):
    folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="5")
    (SCRATCH / "in").write_bytes(image(MiB, 1))
    require(folder.sheaf("import", SCRATCH / "in", "ocean").returncode == 0, "the import failed")
    out = folder.dir / name
    if folder.sheaf("export", "ocean", out).returncode != 0:
        return name == "ocean"
    require(folder.sheaf("rm", "ocean").returncode == 0, "the removal failed")
    return out.exists() and out.read_bytes() == image(MiB, 1)


require(survives("ocean.bin"), "the control failed")
is_left = survives("ocean")
verdict(is_left, f"the export is {'refused or left' if is_left else 'gone, and so is every checkpoint'}")
