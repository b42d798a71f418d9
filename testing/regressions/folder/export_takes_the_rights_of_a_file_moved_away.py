#!/usr/bin/python3
"""An export keeps the rights of the file that it replaces. While it writes, that private file is moved away and opened to all.
It is then no longer the one that is replaced, and the new file must stay private."""
from trap import *

os.umask(0o077)
load, folder, place = whole(MiB), Folder(), Folder()
saves(folder, load, "f", 1)
out = place.dir / "out"
out.write_text("old")
trap = Trap(place).on("fsync *", "hold")
export = subprocess.Popen([RELEASE / "sheaf", "export", "f", out], env=os.environ | folder.env | trap.env, stdout=subprocess.DEVNULL)
trap.wait()
out.rename(place.dir / "published").chmod(0o644)
trap.go()
require(export.wait() == 0 and out.read_bytes() == image(MiB, 1), "the export failed")
mode = out.stat().st_mode & 0o777
verdict(mode == 0o600, f"the mode is {mode:o}")
