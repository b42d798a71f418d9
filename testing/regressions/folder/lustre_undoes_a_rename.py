#!/usr/bin/python3
"""Promise 1, on Lustre: the metadata server crashes before it has committed a rename, and evicts the client, whose next sync
succeeds. The save must be there if it succeeds, and not if it fails. The next save must work.
The same goes for the rename to a flat file, and for going back."""
import re
from concurrent.futures import ThreadPoolExecutor

from trap import OK, Folder, Job, MiB, Trap, image, name, restart, save, saves, verdict, whole


def undo(folder: Folder, trap: Trap, call: str) -> None:
    trap.wait()
    source, target = re.search(call, (trap.dir / "log").read_text(), re.MULTILINE).groups()
    (folder.dir / target).rename(folder.dir / source)
    trap.go()


load, wrong = whole(MiB), []
for format in ["segments", "flat"]:
    folder = Folder(SHEAF_FORMAT=format, SHEAF_KEEP="1")
    saves(folder, load, "f", 1)
    trap = Trap(folder, log=True).on("rename * -> f.sheaf/2", "holdafter")
    with Job(folder, 2, **trap.env) as job:
        job.call("load", load)
        job.call("fill", 2)
        job.start("write", "f", 2)
        undo(folder, trap, r"rename (\S+) -> (f.sheaf/2)$")
        saved = job.finish()
        newest = 2 if saved.status == OK else 1
        has_file = format != "flat" or (folder.dir / "f").read_bytes() == image(MiB, newest)
        read = restart(folder, load, "f")
        following = job.save(load, "f", 3)
    if not has_file or (read.status, read.number, read.wrong, following.status) != (OK, newest, 0, OK):
        wrong.append(f"{format}: the save gave {name(saved.status)}, a restart {read[:3]}, the next save {name(following.status)}")

folder = Folder(SHEAF_FORMAT="flat")
trap = Trap(folder, log=True).on("unlink */turn/*/image", "holdafter")
saving = ThreadPoolExecutor().submit(save, folder, load, "f", 1, **trap.env)
undo(folder, trap, r"link (\S+) -> (f)$")
if saving.result().status == OK and not (folder.dir / "f").exists():
    wrong.append("a flat save has succeeded without its file")

folder = Folder()
saves(folder, load, "f", 1, 2)
trap = Trap(folder, log=True).on("rename f.sheaf/2 -> *", "holdafter")
removal = ThreadPoolExecutor().submit(folder.sheaf, "rm", "f", "--after", 1, **trap.env)
undo(folder, trap, r"rename (f.sheaf/2) -> (\S+)$")
if removal.result().returncode == 0 and restart(folder, load, "f").number != 1:
    wrong.append("going back has succeeded, and left checkpoint 2")
verdict(not wrong, wrong or "each save's outcome was true")
