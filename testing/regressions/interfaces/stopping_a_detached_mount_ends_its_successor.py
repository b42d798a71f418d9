#!/usr/bin/python3
"""docs/reading.md: a mount shows the files until it is stopped.

A mount is busy, so it is unmounted lazily, and a new one is started on its directory. When the old process is then stopped, it unmounts the
new one. With CONTROL=1 the old one ends by itself, since its last file is closed.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Folder, attempt, image, require, require_root, run, verdict

require_root("unmount lazily")
folder, source, point = Folder(), SCRATCH / "source", SCRATCH / "results"
source.write_bytes(image(4096, 1))
require(folder.sheaf("import", source, "ocean").returncode == 0, "the import fails")
point.mkdir()
mounts = []


def mount():
    mounts.append(subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | folder.env, stdout=subprocess.PIPE))
    require(mounts[-1].stdout.readline(), "a mount fails")


try:
    mount()
    busy = os.open(point / "ocean", os.O_RDONLY)
    run("umount", "--lazy", point)
    mount()
    if os.environ.get("CONTROL"):
        os.close(busy)
    else:
        mounts[0].terminate()
    mounts[0].wait(60)
    compared = attempt("cmp", source, point / "ocean")
finally:
    for process in mounts:
        process.kill()
        process.wait()
    attempt("umount", "--lazy", "--no-canonicalize", point)
verdict(compared.returncode == 0, compared.stderr.strip() or "the new mount goes on")
