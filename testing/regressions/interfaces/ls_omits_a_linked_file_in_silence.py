#!/usr/bin/python3
"""Row 108: Sheaf follows no symbolic link in its folder, and says so. A bare `sheaf ls` must name each file that it leaves out because
FILE.sheaf is such a link, still list the others, and say nothing of the user's other links."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Folder, require, verdict

folder = Folder()
(SCRATCH / "in").write_bytes(bytes(32))
for file in ["plain", "moved", "deep/moved"]:
    require(folder.sheaf("import", SCRATCH / "in", file).returncode == 0, f"the import of {file} failed")
for number, file in enumerate(["moved", "deep/moved"]):
    link, elsewhere = folder.dir / f"{file}.sheaf", folder.dir / f"elsewhere-{number}"
    link.rename(elsewhere)
    link.symlink_to(elsewhere)
(folder.dir / "latest").symlink_to("deep")

done = folder.sheaf("ls")
unnamed = [file for file in ["moved", "deep/moved"] if f" {file}.sheaf is a symbolic link" not in done.stderr]
is_rest_right = done.returncode == 0 and "plain" in done.stdout and "latest" not in done.stderr
verdict(not unnamed and is_rest_right, f"links not named: {unnamed}. ls gives {done.returncode}, {done.stdout!r} and {done.stderr!r}")
