#!/usr/bin/python3
"""Promise 71: `ls` lists every kept checkpoint. Each of its calls to the folder is denied in turn, once: it must then list all, or fail.
If a directory stays closed, it must say that something may be left out."""
from trap import *

folder = Folder()
saves(folder, whole(MiB), "run/f", 1, 2)


def listed(trap):
    done = folder.sheaf("ls", "--json", **trap.env)
    files = json.loads(done.stdout)["files"] if done.returncode == 0 else []
    return done, [kept["number"] for file in files for kept in file["checkpoints"]]


control = Trap(folder, log=True)
require(listed(control)[1] == [1, 2], "the control failed")
wrong = []
for first in range(len((control.dir / "log").read_text().splitlines())):
    trap = Trap(folder).on("*", "fail", errno.EACCES, first)
    done, numbers = listed(trap)
    if done.returncode == 0 and numbers != [1, 2]:
        wrong.append(f"{numbers} after one denied {trap.hits()[0]}")
done, numbers = listed(Trap(folder).on("* run", "fail", errno.EACCES, span=ALWAYS))
require(not numbers, "the directory was not closed")
if "Permission denied" not in done.stderr:
    wrong.append("nothing is said of a closed directory")
verdict(not wrong, "; ".join(wrong) or "nothing was left out in silence")
