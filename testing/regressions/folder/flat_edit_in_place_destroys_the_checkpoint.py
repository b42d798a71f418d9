#!/usr/bin/python3
"""Promise 8: a read of a checkpoint gives its unchanged image. A person changes six bytes of a flat DIR/FILE in place, and touches
nothing in FILE.sheaf. The checkpoint must still be read. In the control an editor puts a new file in its place."""
from trap import OK, Folder, MiB, image, name, require, restart, saves, verdict, whole

SIZE = 2 * MiB
load, edited = whole(SIZE), b"edited" + image(SIZE, 1)[6:]


def read_after_an_edit(is_in_place):
    folder = Folder(SHEAF_FORMAT="flat")
    saves(folder, load, "f", 1)
    if not is_in_place:
        (folder.dir / "f").unlink()
    with open(folder.dir / "f", "r+b" if is_in_place else "wb") as file:
        file.write(edited)
    return restart(folder, load, "f", 1)


require(read_after_an_edit(is_in_place=False)[:3] == (OK, 1, 0), "the control failed")
read = read_after_an_edit(is_in_place=True)
verdict(read[:3] == (OK, 1, 0), f"a read of the checkpoint gives {name(read.status)}, with {read.wrong} wrong bytes")
