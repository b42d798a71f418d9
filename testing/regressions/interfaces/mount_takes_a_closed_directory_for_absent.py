#!/usr/bin/python3
"""Rows 76 and 13: under `sheaf mount`, what was committed is not reported as never saved. The mount may not list a plain directory that
has a file. A program that finds no such file starts cold. Names that were never saved must still be missing."""
import errno
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

require_root("mount here")
BOUND_BY_MODES = ["setpriv", "--bounding-set", "-dac_override,-dac_read_search"]
CLOSED = {"a/sea": ("a", 0), "b/deep/sea": ("b/deep", 0), "c/sea": ("c", 0o111), "d/sea": ("d/sea.sheaf", 0)}
folder = Folder()
with Job(folder, 1, 1) as job:
    for name in ["ice", *CLOSED]:
        require(job.save(layout(deal(MiB, 65536, 1), MiB), name, 1).status == OK, "a save failed")
for path, mode in CLOSED.values():
    (folder.dir / path).chmod(mode)
(folder.dir / "plain").touch()
(folder.dir / "empty").mkdir()


def is_missing(name):
    try:
        (place / name).read_bytes()
    except OSError as error:
        return error.errno == errno.ENOENT
    return False


place = SCRATCH / "mounted"
place.mkdir()
mount = subprocess.Popen([*BOUND_BY_MODES, RELEASE / "sheaf", "mount", place], env=os.environ | folder.env,
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    require(eventually((place / "ice").exists, 60), "the mount did not come up")
    hidden = [name for name in CLOSED if is_missing(name)]
    invented = [name for name in ["never", "plain", "empty", "b/never", "c/never"] if not is_missing(name)]
finally:
    attempt("umount", "--lazy", place)
    mount.kill()
    mount.wait()
verdict(not hidden and not invented, f"committed and missing: {hidden}; never saved and not missing: {invented}")
