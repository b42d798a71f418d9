#!/usr/bin/python3
"""Row 36: Sheaf never replaces a DIR/FILE that is not a kept checkpoint's image. A person makes it writable, changes six bytes of it
in place, and sets its time back, as `touch -r` does. The next save must give CONFLICT and leave the file.
The control sets a later time."""
import os

from trap import CONFLICT, Folder, MiB, image, name, require, save, saves, verdict, whole

SIZE = 2 * MiB
load, edited = whole(SIZE), b"edited" + image(SIZE, 1)[6:]


def save_after_an_edit(seconds_later):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "f", 1)
    path = folder.dir / "f"
    path.chmod(0o644)
    before = path.stat()
    with open(path, "r+b") as file:
        file.write(b"edited")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns + seconds_later * 10**9))
    return save(folder, load, "f", 2).status, path.read_bytes() == edited


require(save_after_an_edit(2) == (CONFLICT, True), "the control failed")
status, is_left = save_after_an_edit(0)
verdict(status == CONFLICT and is_left, f"the save gives {name(status)}, and the edited file is {'left' if is_left else 'replaced'}")
