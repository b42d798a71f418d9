#!/usr/bin/python3
"""Promise 44. Checkpoints are put in an archive, in each of the usual ways. Saves with the archive as SHEAF_STORE must leave them
there, and `ls` and a lack of room must say why. A folder that was only renamed still lets its own expire."""
import errno
import json
import shutil

from trap import ALWAYS, NO_SPACE, SCRATCH, Folder, MiB, Trap, kept, run, save, saves, verdict, whole

load, ARCHIVED = whole(MiB), [1, 2, 3, 4]
WAYS = {
    "cp -r": 'cp -r "$1/$2" "$3"',
    "cp -a": 'cp -a "$1/$2" "$3"',
    "cp -al": 'cp -al "$1/$2" "$3"',
    "tar": 'tar --xattrs -C "$1" -c "$2" | tar --xattrs -C "$3" -x',
    "mv": 'mv "$1/$2" "$3"',
} | ({"rsync": 'rsync -aHX "$1/$2" "$3"'} if shutil.which("rsync") else {})
wrong = []


def expect(what, found, expected):
    if found != expected:
        wrong.append(f"{what}: {found}, and not {expected}")


def pinned(folder):
    [file] = json.loads(folder.sheaf("ls", "f", "--json").stdout)["files"]
    return [checkpoint["number"] for checkpoint in file["checkpoints"] if checkpoint.get("pinned") == "copied"]


def archive_by(command, format):
    work, archive = Folder(SHEAF_FORMAT=format), Folder()
    (archive.dir / "f.sheaf").mkdir()
    for number in ARCHIVED:
        saves(work, load, "f", number)
        run("sh", "-c", command, "sh", work.dir / "f.sheaf", number, archive.dir / "f.sheaf")
        (work.dir / "f").unlink(missing_ok=True)
    return archive


for way, format in [(way, "segments") for way in WAYS] + [("cp -a", "flat")]:
    archive = archive_by(WAYS[way], format)
    saves(archive, load, "f", 5, 6, 7)
    expect(f"{format} after {way}", kept(archive, "f"), [*ARCHIVED, 6, 7])
    expect(f"pinned after {way}", pinned(archive), ARCHIVED)

full = Trap(archive).on("write */save-*/+([0-9a-f])-+([0-9])-+([0-9])-+([0-9])", "fail", errno.ENOSPC, span=ALWAYS)
refusal = save(archive, load, "f", 8, **full.env)
expect(f"a lack of room ({refusal.error})", (refusal.status, "1 is pinned, since it was copied here" in refusal.error), (NO_SPACE, True))

archive.sheaf("unpin", "f", 2)
renamed = Folder(archive.dir.rename(SCRATCH / "renamed"))
saves(renamed, load, "f", 8, 9)
expect("in a folder that was renamed", kept(renamed, "f"), [1, 3, 4, 8, 9])
verdict(not wrong, "; ".join(wrong) or "every archived checkpoint stays")
