#!/usr/bin/python3
"""Row 182: what a version cannot read, it refuses and leaves as it is. The build that BUILD_0_2 names shares a folder with this one. It
must not export a provisional mix, let a checkpoint expire that was copied in, or read a fill value as zeros. Its wording is its own.
CONTROL=1 uses this build for both."""
import os
import shutil

from saving import Model
from steps import HERE, RELEASE, SCRATCH, Folder, attempt, client, fixture, require, run, verdict

earlier, wrong = (RELEASE if os.environ.get("CONTROL") else fixture("BUILD_0_2")) / "sheaf", []

model = Model("segments")
model.job("whole:1"), model.job("field:2:0 crash")
if attempt(earlier, "export", model.name, SCRATCH / "out", **model.store.env).returncode == 0:
    wrong.append("it exports the mix " + "".join(map(str, (SCRATCH / "out").read_bytes()[::4096])))

work, archive = Folder(), Folder()
(SCRATCH / "input").write_text("some bytes")
for number in 1, 2, 3:
    run(RELEASE / "sheaf", "import", SCRATCH / "input", "f", "--checkpoint", number, **work.env)
    shutil.copytree(work.dir / f"f.sheaf/{number}", archive.dir / f"f.sheaf/{number}")
attempt(earlier, "import", SCRATCH / "input", "f", "--checkpoint", 4, **archive.env)
if gone := [number for number in (1, 2, 3) if not (archive.dir / f"f.sheaf/{number}").exists()]:
    wrong.append(f"its save lets the archived checkpoints {gone} expire")

folder = Folder()
run(client(HERE.parent / "interfaces/two_maps.c"), 100, 0, **folder.env)
require(folder.sheaf("export", "f", SCRATCH / "right").returncode == 0, "this build does not export that checkpoint")
done = attempt(earlier, "export", "f", SCRATCH / "out", **folder.env)
if done.returncode == 0 and (SCRATCH / "out").read_bytes() != (SCRATCH / "right").read_bytes():
    wrong.append("it exports other bytes of a checkpoint with a fill value")
if done.returncode and "upgrade Sheaf" not in done.stderr:
    wrong.append(f"of a whole checkpoint with a fill value it says: {done.stderr.strip()}")
require(folder.sheaf("verify", "f").returncode == 0, "this build does not pass that checkpoint")
verdict(not wrong, "; ".join(wrong) or "the other build refuses, or is right")
