#!/usr/bin/python3
"""docs/reading.md: a mount shows the files until it is stopped, and then leaves an empty directory.

`sheaf mount DIR &` is run twice, and the first is stopped. It unmounts the second, and stays mounted itself with no process behind it. It
holds if the second is refused, or goes on. With CONTROL=1 the second is the one that is stopped.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Folder, attempt, image, require, require_root, verdict

require_root("force the unmount afterwards")
folder, source, point = Folder(), SCRATCH / "source", SCRATCH / "results"
source.write_bytes(image(4096, 1))
require(folder.sheaf("import", source, "ocean").returncode == 0, "the import fails")
point.mkdir()
mounts = []
try:
    for _ in range(2):
        mounts.append(subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | folder.env, stdout=subprocess.PIPE))
        if not mounts[-1].stdout.readline():
            require(len(mounts) == 2, "the first mount fails")
            verdict(True, "the second mount is refused")
    stopped = mounts[1 if os.environ.get("CONTROL") else 0]
    stopped.terminate()
    stopped.wait(60)
    compared = attempt("cmp", source, point / "ocean")
finally:
    for mount in mounts:
        mount.kill()
        mount.wait()
        attempt("umount", "--lazy", "--no-canonicalize", point)
verdict(compared.returncode == 0, compared.stderr.strip() or "the other mount goes on")
