#!/usr/bin/python3
"""Promise 34: a flat DIR/FILE is always one whole committed checkpoint. One bit of checkpoint 1 has rotted. `sheaf rm --after 1` must
refuse, as it does if that file is cut short, and neither put wrong bytes at DIR/FILE nor delete the only whole checkpoint."""
from trap import *

SIZE = 2 * MiB
load = whole(SIZE)


def go_back(format, rots):
    """Whether the command succeeds, the checkpoints that are left, and whether any DIR/f is the newest of them."""
    folder = Folder(SHEAF_FORMAT=format)
    saves(folder, load, "f", 1, 2)
    path = max((folder.dir / "f.sheaf/1").iterdir(), key=lambda path: path.stat().st_size)
    before, contents = path.stat(), bytearray(path.read_bytes())
    contents[len(contents) // 4] ^= rots
    with open(path, "r+b") as file:
        file.write(contents)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))
    succeeds = folder.sheaf("rm", "f", "--after", 1).returncode == 0
    left = kept(folder, "f")
    return succeeds, left, format != "flat" or (folder.dir / "f").read_bytes() == image(SIZE, left[-1])


FORMATS = ["flat", "segments"]
require(all(go_back(format, False) == (True, [1], True) for format in FORMATS), "the control failed")
found = {format: go_back(format, True) for format in FORMATS}
verdict(all(it == (False, [1, 2], True) for it in found.values()), f"success, what is left, and whether DIR/f is right: {found}")
