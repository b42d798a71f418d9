#!/usr/bin/python3
"""Promise 41. A checkpoint in which a read or a partial save has met rot does not count towards `keep`, nor does another that holds the
same file. It expires once enough whole ones have followed. Commands that only look write nothing but `verify`'s note (promise 42)."""
from rot import *

load, little = whole(MiB), layout([[(MiB - 8, 8)], []], MiB)
tree = lambda folder: sorted(folder.dir.rglob("*"))
wrong = []


def expect(case, folder, number, due):
    saves(folder, load, "f", number)
    if kept(folder, "f") != due:
        wrong.append(f"{case}, save {number} left {kept(folder, 'f')}")


for format in ("segments", "flat"):
    for call in ("read", "partial save"):
        case, folder = f"after a {call} in {format}", Folder(SHEAF_KEEP="2", SHEAF_FORMAT=format)
        saves(folder, load, "f", 1, 2)
        rot(folder, "f", 2)
        before = tree(folder)
        require(folder.sheaf("verify", "f").returncode and folder.sheaf("export", "f", SCRATCH / "out").returncode, "no damage was found")
        # From here on, only the job's own note can keep the first checkpoint.
        [note] = folder.dir.glob("f.sheaf/2/damaged@*")
        note.unlink()
        if tree(folder) != before:
            wrong.append(f"a command has written in the folder, in {format}")
        # The rot has changed the flat file too, so that it counts as its user's.
        (folder.dir / "f").unlink(missing_ok=True)
        met = restart(folder, load, "f") if call == "read" else save(folder, little, "f", 3)
        require(met.status == CORRUPT, f"the {call} gave {name(met.status)}")
        expect(case, folder, 3, [1, 2, 3])
        expect(case, folder, 4, [3, 4])
        expect(case, folder, 5, [4, 5])
        if [*folder.dir.glob(".sheaf/damaged/*"), *folder.dir.rglob("damaged@*")]:
            wrong.append(f"{case}, a note has outlived its checkpoint")

folder = Folder(SHEAF_KEEP="3")
saves(folder, load, "f", 1, 2)
saves(folder, little, "f", 3)
rot(folder, "f", 3)
require(restart(folder, load, "f").status == CORRUPT, "the third checkpoint is not damaged")
expect("with a shared file", folder, 4, [1, 2, 3, 4])
expect("with a shared file", folder, 5, [1, 2, 3, 4, 5])
expect("with a shared file", folder, 6, [4, 5, 6])
verdict(not wrong, "; ".join(wrong) or "the good checkpoints stayed")
