#!/usr/bin/python3
"""Rows 37 and 86: a restart that has been put in place by hand is never passed over. `ocean` has checkpoint 60, and a copy of its 70 lands
beside `ocean.sheaf`. The restart must not get 60, although `ice` has let its own 70 expire. In the control `ice` has never got so far."""

import shutil

from trap import INVALID, OK, Folder, MiB, kept, name, require, restart, saves, verdict, whole

source, load = Folder(), whole(MiB)
saves(source, load, "ocean", 70)


def restart_beside_ice(*numbers):
    folder = Folder(SHEAF_KEEP="2")
    saves(folder, load, "ocean", 60)
    saves(folder, load, "ice", *numbers)
    require(70 not in kept(folder, "ice"), "ice has kept 70")
    shutil.copytree(source.dir / "ocean.sheaf/70", folder.dir / "70")
    return restart(folder, load, "ocean")


control = restart_beside_ice(10, 20, 30)
require(control.status == INVALID, f"the control went wrong: {control}")
read = restart_beside_ice(70, 80, 90)
is_right = read.status == INVALID or (read.status, read.number) == (OK, 70)
verdict(is_right, f"the restart gets {name(read.status)} and checkpoint {read.number}")
