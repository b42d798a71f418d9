#!/usr/bin/python3
"""An export keeps the rights of the file that it replaces. That file is made private while the export writes, and must stay so."""
from trap import *

os.umask(0o022)
load, folder, place = whole(MiB), Folder(), Folder()
saves(folder, load, "f", 1)
out = place.dir / "out"
out.write_text("old")
trap = Trap(place).on("fsync *", "hold")
export = subprocess.Popen([RELEASE / "sheaf", "export", "f", out], env=os.environ | folder.env | trap.env, stdout=subprocess.DEVNULL)
trap.wait()
out.chmod(0o600)
trap.go()
require(export.wait() == 0 and out.read_bytes() == image(MiB, 1), "the export failed")
mode = out.stat().st_mode & 0o777
verdict(mode == 0o600, f"the mode is {mode:o}")
