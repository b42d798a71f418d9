#!/usr/bin/python3
"""Rows 72 and 149: an import gives exactly one image or fails, as an export does.

Another program rewrites the input in place, as `cp` or a netCDF update does, after the import has read a part. The import succeeds,
and the newest checkpoint is a mix that the file never was. With CONTROL=1 the input stays as it is.
"""
import os
import subprocess

from trap import RELEASE, SCRATCH, Folder, MiB, Trap, image, kept, require, saves, verdict, whole

# More than an import can have in its memory.
SIZE = 400 * MiB
old, new = image(MiB, 2), image(MiB, 3)
folder, source, out = Folder(SHEAF_KEEP="1", SHEAF_COMPRESS="off"), SCRATCH / "input", SCRATCH / "out"


def write(block, mode):
    with open(source, mode) as file:
        for _ in range(SIZE // MiB):
            file.write(block)


saves(folder, whole(MiB), "f", 1)
write(old, "wb")
trap = Trap(folder).on("write */save-*/*-*-*-*", "hold", span=10**9)
command = subprocess.Popen([RELEASE / "sheaf", "import", source, "f"], env=os.environ | folder.env | trap.env)
try:
    trap.wait(120)
    if not os.environ.get("CONTROL"):
        write(new, "r+b")
    trap.go()
    command.wait(240)
finally:
    command.kill()
source.unlink()
if command.returncode != 0:
    verdict(kept(folder, "f") == [1], f"the import fails, and leaves {kept(folder, 'f')}")
require(folder.sheaf("export", "f", out).returncode == 0, "the export fails")
with open(out, "rb") as file:
    stale = sum(block == old for block in iter(lambda: file.read(MiB), b""))
verdict(stale in (0, SIZE // MiB),
        f"the import succeeds, with {stale} of {SIZE // MiB} MiB from before the rewrite, and leaves {kept(folder, 'f')}")
