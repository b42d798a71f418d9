#!/usr/bin/python3
"""Promise 44. A user saves checkpoint 7 from expiry, in a copy beside it that he calls `keep-7`. That must not change how many checkpoints
the file keeps, and `sheaf rm` must leave it. In the control he calls it `saved-7`."""
from trap import *


def left_beside(copy):
    """What `f.sheaf` holds after two more saves, and whether the copy outlasts the file."""
    folder = Folder()
    home = folder.dir / "f.sheaf"
    saves(folder, whole(MiB), "f", 7)
    shutil.copytree(home / "7", home / copy)
    saves(folder, whole(MiB), "f", 8, 9)
    others = sorted(path.name for path in home.iterdir() if path.name != copy)
    require(folder.sheaf("rm", "f").returncode == 0, "the removal failed")
    return others, (home / copy / "description").exists()


require((control := left_beside("saved-7")) == (["8", "9"], True), f"the control gave {control}")
found = left_beside("keep-7")
verdict(found == control, f"what is kept, and whether the copy is left: {found}")
