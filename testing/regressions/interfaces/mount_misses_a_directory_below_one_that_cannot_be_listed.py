#!/usr/bin/python3
"""Rows 76 and 13: under `sheaf mount`, what was committed is not reported as never saved. The mount may enter `c`, but not list it, as with
a home of mode 711. The file is one directory further down, and `sheaf export` reads it. In the control it lies in `c` itself."""
import errno
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

require_root("mount here")
BOUND_BY_MODES = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
folder = Folder()
with Job(folder, 1, 1) as job:
    for name in ["ice", "open/run/sea", "c/sea", "c/run/sea"]:
        require(job.save(layout(deal(MiB, 65536, 1), MiB), name, 1).status == OK, "a save failed")
(folder.dir / "c").chmod(0o111)
run(*BOUND_BY_MODES, RELEASE / "sheaf", "export", "c/run/sea", SCRATCH / "exported", **folder.env)


def read(name):
    try:
        return "right" if (place / name).read_bytes() == image(MiB, 1) else "wrong"
    except OSError as error:
        return errno.errorcode[error.errno]


place = SCRATCH / "mounted"
place.mkdir()
mount = subprocess.Popen([*BOUND_BY_MODES, RELEASE / "sheaf", "mount", place], env=os.environ | folder.env,
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    require(eventually((place / "ice").exists, 60), "the mount did not come up")
    found = {name: read(name) for name in ["open/run/sea", "c/sea", "c/run/sea"]}
finally:
    attempt("umount", "--lazy", place)
    mount.kill()
    mount.wait()
require(found["open/run/sea"] == "right", f"the control went wrong: {found}")
verdict(found["c/run/sea"] not in ["ENOENT", "wrong"], f"the reads gave {found}")
