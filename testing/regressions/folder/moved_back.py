"""What the scripts about a flat image that is moved back after `sheaf rm --after` share."""
from trap import *


def survives(befall):
    """Whether the bytes of checkpoint 2 outlast the next save, if `befall` is done to the folder before it goes back."""
    load, folder = whole(MiB), Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "f", 1, 2)
    (folder.dir / "f").rename(folder.dir / "mine")
    befall(folder)
    require(folder.sheaf("rm", "f", "--after", 1).returncode == 0, "going back failed")
    (folder.dir / "mine").rename(folder.dir / "f")
    save(folder, load, "f", 3)
    return is_anywhere(image(MiB, 2), folder.dir)
