#!/usr/bin/python3
"""Promises 65, 10 and 32. Cells that no rank holds keep their values. An earlier build, which BUILD_0_2 names, imports a sparse file
of arrays, whose holes are cells that are zero. It keeps no record that those have been held. A partial save of this build,
with the _FillValue that the array has always had, then turns those zeros into that value. CONTROL=1 imports with this build."""
import os
import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import INVALID, RELEASE, SCRATCH, Folder, client, fixture, require, run, verdict  # noqa: E402

importer = (RELEASE if os.environ.get("CONTROL") else fixture("BUILD_0_2")) / "sheaf"
first, second = Folder(), Folder()
model = client(Path(__file__).resolve().parent / "half_zeros.c")
require(run(model, 1, 1 << 20, **first.env).strip() == "wrong 0", "the whole save is wrong")
whole, sparse = SCRATCH / "whole", SCRATCH / "sparse"
run(RELEASE / "sheaf", "export", "ocean", whole, **first.env)
run("cp", "--sparse=always", whole, sparse)
shutil.copy(f"{whole}.sheaf.json", f"{sparse}.sheaf.json")
require(sparse.stat().st_blocks < whole.stat().st_size // 512, "the copy has no holes")
run(importer, "import", sparse, "ocean", "--checkpoint", 1, **second.env)
digests = [run(RELEASE / "sheaf", "digest", "ocean", **folder.env) for folder in (first, second)]
require(digests[0] == digests[1], "the import has other cells than were saved")
after = run(model, 2, 10, **second.env).strip()
verdict(after in ("wrong 0", f"refused {INVALID}"), f"after a save of ten cells: {after}")
