#!/usr/bin/python3
"""Promise 8 and row 232. The owner of a flat DIR/FILE tries to change six bytes of it in place, and to set its time back, as `touch -r`
does. The file system must refuse him, after a first save, after one over a file that he has made writable, and after going back."""
import os

from trap import RELEASE, SCRATCH, Folder, MiB, attempt, image, require, require_root, verdict

require_root("play a user whom the mode of a file binds")
OWNER, SIZE = 47001, 2 * MiB
AS_OWNER = ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", "--clear-groups"]
EDIT = 'touch -r "$0" "$0.time" && printf edited | dd of="$0" conv=notrunc && touch -r "$0.time" "$0"'
folder = Folder(SHEAF_FORMAT="flat")
os.chown(folder.dir, OWNER, OWNER)
path = folder.dir / "f"


def as_owner(*words):
    return attempt(*AS_OWNER, *words, **folder.env)


def save(number):
    (SCRATCH / "input").write_bytes(image(SIZE, number))
    require(as_owner(RELEASE / "sheaf", "import", SCRATCH / "input", "f").returncode == 0, f"save {number} failed")


def try_to_edit(number, when):
    require(path.read_bytes() == image(SIZE, number), f"the file is not checkpoint {number}")
    if as_owner("sh", "-c", EDIT, path).returncode == 0 or as_owner(RELEASE / "sheaf", "verify", "f").returncode != 0:
        verdict(False, f"an edit {when} has destroyed the checkpoint")


save(1)
try_to_edit(1, "after the first save")
path.chmod(0o644)
save(2)
try_to_edit(2, "after a save over a writable file")
path.chmod(0o644)
require(as_owner(RELEASE / "sheaf", "rm", "f", "--after", 1).returncode == 0, "going back failed")
try_to_edit(1, "after going back")
verdict(True, "every edit was refused")
