#!/usr/bin/python3
"""Rows 76 and 13: under `sheaf mount` an open gets the newest checkpoint, and what was committed is not reported as never saved.
The mount may not read one file's directory. A program that finds no such file starts cold. The control has the directory open."""
import errno
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

require_root("mount here")
BOUND_BY_MODES = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
folder = Folder()
with Job(folder, 1, 1) as job:
    for name in ("ocean", "ice"):
        require(job.save(layout(deal(MiB, 65536, 1), MiB), name, 1).status == OK, "a save failed")


def open_under_mount(mode):
    (folder.dir / "ocean.sheaf").chmod(mode)
    place = SCRATCH / f"mounted-{mode:o}"
    place.mkdir()
    mount = subprocess.Popen([*BOUND_BY_MODES, RELEASE / "sheaf", "mount", place], env=os.environ | folder.env,
                             stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        require(eventually((place / "ice").exists, 60), "the mount did not come up")
        (place / "ocean").read_bytes()
        return "success"
    except OSError as error:
        return errno.errorcode[error.errno]
    finally:
        attempt("umount", "--lazy", place)
        mount.kill()
        mount.wait()


require(open_under_mount(0o755) == "success", "the control failed")
answer = open_under_mount(0)
verdict(answer != "ENOENT", f"the open of a committed file whose directory is closed gave {answer}")
