#!/usr/bin/python3
"""`sheaf export` works wherever its user may make a file.
A user exports under `umask 177`, which is a way to have private files. The control is `umask 077`."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

store, out, program = Folder(), SCRATCH / "out", shutil.copy(RELEASE / "sheaf", SCRATCH)
(SCRATCH / "in").write_bytes(image(100_000, 1))
require(store.sheaf("import", SCRATCH / "in", "f").returncode == 0, "the import failed")
out.mkdir()
run("chmod", "-R", "a+rwX", store.dir, out)
user = ["setpriv", "--reuid", 1234, "--regid", 1234, "--clear-groups"] if os.geteuid() == 0 else []


def export(umask):
    return attempt(*user, "sh", "-c", f"umask {umask}; exec {program} export f {out}/{umask}", **store.env)


require(export("077").returncode == 0, "the control failed")
done = export("177")
verdict(done.returncode == 0, f"under umask 177: {(done.stdout + done.stderr).strip()}")
