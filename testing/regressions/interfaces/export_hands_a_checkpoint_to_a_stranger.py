#!/usr/bin/python3
"""A stranger makes a file of his own at the name to which root exports, in a directory such as /tmp. A shell's `>` would be refused there
(fs.protected_regular). The export must not give him a private checkpoint."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

stranger, out = as_user(STRANGER), directory("public", 0, 0o1777) / "sea.bin"
folder = Folder(directory("home", 0, 0o700))
os.umask(0o077)
(folder.dir / "in").write_text("secret")
require(folder.sheaf("import", folder.dir / "in", "sea").returncode == 0, "the import failed")
for _ in range(2):
    require(folder.sheaf("export", "sea", out).returncode == 0, "the control, over root's own file, failed")
require(attempt(*stranger, "cat", out).returncode != 0, "the control can be read")
out.unlink()

run(*stranger, "touch", out)
exported = folder.sheaf("export", "sea", out)
seen = attempt(*stranger, "cat", out).stdout
verdict(not seen, f"export exits with {exported.returncode}, and the stranger reads {seen!r}")
