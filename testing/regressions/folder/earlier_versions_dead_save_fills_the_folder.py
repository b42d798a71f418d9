#!/usr/bin/python3
"""Promise 33. A job of a version that kept its work in .sheaf/files has died just before or just after its commit, in a folder with room
for three checkpoints. The next job must restart, save, and free what is left. The script moves a dead job's work there. Needs root, for a
tmpfs."""
from concurrent.futures import ThreadPoolExecutor

from trap import (
    HERE, KIT, OK, Folder, MiB, client, digest_of, image, killed_save, mounted, name, restart, save, saves, shim, verdict, whole,
)

SIZE = 8 * MiB
load = whole(SIZE)
DEATHS = [("rename * -> f.sheaf/3", "kill", 2), ("rename * -> f.sheaf/3", "killafter", 3), ("rename f.sheaf/1 -> *", "killafter", 3)]


def trouble(death):
    step, action, newest = death
    with mounted("-t", "tmpfs", "-o", "size=32m", "tmpfs") as place:
        folder = Folder(place, SHEAF_FORMAT="flat")
        saves(folder, load, "f", 1, 2)
        killed_save(folder, whole(SIZE, 1), "f", 3, step, action)
        (place / ".sheaf/files").mkdir()
        (place / "f.sheaf/.work").rename(place / ".sheaf/files" / digest_of("f"))
        read = restart(folder, load, "f")
        is_shown = (place / "f").read_bytes() == image(SIZE, newest)
        saved = save(folder, load, "f", 4)
    if read[:3] != (OK, newest, 0) or not is_shown or saved.status != OK:
        return f"{action} at `{step}`: the restart gave {read[:3]}, DIR/f is that: {is_shown}, and the save gave {name(saved.status)}"


client(KIT / "rank.c"), shim(HERE / "trap.c")
with ThreadPoolExecutor() as pool:
    found = [it for it in pool.map(trouble, DEATHS) if it]
verdict(not found, "; ".join(found) or "each restart and each save succeeded")
