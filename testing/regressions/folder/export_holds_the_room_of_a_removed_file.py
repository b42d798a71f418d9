#!/usr/bin/python3
"""The disk has no room for an export beside the file that it replaces, so the user removes that one once the export has begun.
Its room must then be free. It needs root, to mount a disk."""
from trap import *

require_root("mount a disk")
load, folder, place = whole(8 * MiB), Folder(), Folder()
run("mount", "-t", "tmpfs", "-o", "size=12m", "small", place.dir)
atexit.register(attempt, "umount", "-l", place.dir)
saves(folder, load, "f", 1)
out = place.dir / "out"
out.write_bytes(image(8 * MiB, 2))
trap = Trap(place).on("*write *", "hold")
export = subprocess.Popen([RELEASE / "sheaf", "export", "f", out], env=os.environ | folder.env | trap.env,
                          stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
trap.wait()
out.unlink()
trap.go()
error = export.communicate()[1].strip()
verdict(export.returncode == 0 and out.read_bytes() == image(8 * MiB, 1), error or "the export succeeded")
