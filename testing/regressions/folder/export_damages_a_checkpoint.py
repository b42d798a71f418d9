#!/usr/bin/python3
"""Promise 11. `sheaf export` refuses a name among the files of a store, however the path leads there, and changes nothing.
A user's own directory whose name ends in .sheaf takes an export."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Folder, MiB, image, new_name, require, verdict


def state(folder):
    return {path: path.is_file() and path.read_bytes() for path in (folder.dir / "ocean.sheaf").rglob("*")}


wrong = []
(SCRATCH / "in").write_bytes(image(MiB, 1))
own, other = Folder(SCRATCH / "run.sheaf"), Folder(SHEAF_FORMAT="flat")
for folder in [own, other]:
    require(folder.sheaf("import", SCRATCH / "in", "ocean").returncode == 0, "the import failed")
    before = state(folder)
    stored = [path for path in before if path.is_file()]
    require(len(stored) > 1, "the checkpoint has no files")
    to_file, to_dir = SCRATCH / new_name(), SCRATCH / new_name()
    to_file.symlink_to(folder.dir / "ocean.sheaf/1/description")
    to_dir.symlink_to(folder.dir / "ocean.sheaf/1")
    for out in [*stored, to_file, to_dir / "description", to_dir / "new", folder.dir / "ocean.sheaf/2", folder.dir / ".sheaf/new"]:
        done = own.sheaf("export", "ocean", out)
        if done.returncode == 0 or "its own files" not in done.stderr:
            wrong.append(f"to {out}: {done.stdout}{done.stderr}")
    if state(folder) != before:
        wrong.append(f"{folder.dir} has changed")
if own.sheaf("export", "ocean", own.dir / "ocean.bin").returncode != 0:
    wrong.append("an ordinary name is refused")
verdict(not wrong, "; ".join(wrong) or "each export is refused")
