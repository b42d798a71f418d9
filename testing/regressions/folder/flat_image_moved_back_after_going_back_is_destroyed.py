#!/usr/bin/python3
"""docs/folder.md: Sheaf replaces or removes only a file "that has exactly the bytes of a kept checkpoint". A person keeps the
image of checkpoint 2, goes back with `sheaf rm --after 1`, and later moves the image back. Then comes a save, or `sheaf rm`."""
from trap import *

SIZE = 2 * MiB
load = whole(SIZE)
KEEPERS = {"mv": os.rename, "ln": os.link, "cp -a": shutil.copy2}
ACTIONS = {"a save": lambda folder: save(folder, load, "f", 3), "sheaf rm": lambda folder: folder.sheaf("rm", "f")}


def survives(keep_by, action):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "f", 1, 2)
    keep_by(folder.dir / "f", folder.dir / "mine")
    run(RELEASE / "sheaf", "rm", "f", "--after", 1, **folder.env)
    (folder.dir / "mine").rename(folder.dir / "f")
    action(folder)
    return is_anywhere(image(SIZE, 2), folder.dir)


losses = [f"{how}, then {what}" for how in KEEPERS for what in ACTIONS if not survives(KEEPERS[how], ACTIONS[what])]
verdict(not losses, f"the only copy of checkpoint 2 was destroyed after: {losses}")
