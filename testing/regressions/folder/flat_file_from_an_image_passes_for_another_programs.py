#!/usr/bin/python3
"""Promises 128 and 46: Sheaf keeps nothing else in a folder, and what has expired is freed.
A flat file comes with a container's image. Overlayfs gives it a new time of birth when the next save exchanges it.
Sheaf then says that another program has put it there, and leaves a whole copy as FILE.displaced-*."""
import os

from trap import Folder, MiB, SCRATCH, mounted, saves, verdict, whole

LOAD = whole(MiB)
image_layer, log = Folder(SHEAF_FORMAT="flat"), SCRATCH / "log"
if os.environ.get("CONTROL") != "1":
    saves(image_layer, LOAD, "f", 1)
with mounted("-t", "tmpfs", "tmpfs") as disk:
    (disk / "upper").mkdir(), (disk / "work").mkdir()
    options = f"lowerdir={image_layer.dir},upperdir={disk}/upper,workdir={disk}/work,redirect_dir=on"
    with mounted("-t", "overlay", "-o", options, "overlay") as place:
        saves(Folder(place, SHEAF_FORMAT="flat"), LOAD, "f", 2, 3, 4, log=log)
        left = [path.name for path in place.glob("f.displaced-*")]
verdict(not left, f"left {left}, and said: {log.read_text().strip()[-200:]}" if left else "no file was displaced")
