#!/usr/bin/python3
"""Promise 36 and docs/folder.md: "An image that you have edited ... is your own file". The user edits DIR/FILE in place, and the folder
is then copied with its hard links and without extended attributes. A save or `sheaf rm` in the copy must leave the edited file."""
from trap import *

SIZE = 2 * MiB
load = whole(SIZE)
# Each with the seconds between the save and the edit. Plain tar keeps only whole seconds.
COPIES = {"tar": ("tar -C {a} -cf - . | tar -C {b} -xf -", 0),
          "tar -m": ("tar -C {a} -cf - . | tar -C {b} -xmf -", 1.2),
          "cp -dr": ("cp -dr {a}/. {b}", 1.2)}
ACTIONS = {"a save": lambda folder: save(folder, load, "f", 3), "sheaf rm": lambda folder: folder.sheaf("rm", "f")}


def survives(command, pause, action):
    folder, copy = Folder(SHEAF_FORMAT="flat"), Folder()
    with Job(folder, 2) as job:
        require(job.save(load, "f", 1).status == OK, "a save failed")
        time.sleep(1.02 - time.time() % 1)
        require(job.save(load, "f", 2).status == OK, "a save failed")
        job.leave()
    time.sleep(pause)
    with open(folder.dir / "f", "r+b") as file:
        file.write(b"my own correction")
    mine = (folder.dir / "f").read_bytes()
    run("sh", "-c", command.format(a=folder.dir, b=copy.dir))
    action(copy)
    return (copy.dir / "f").exists() and (copy.dir / "f").read_bytes() == mine


require(all(survives("cp -a {a}/. {b}", 0, action) for action in ACTIONS.values()), "the control, a copy with attributes, failed")
lost = [f"{what} after {how}" for how, copy in COPIES.items() for what, action in ACTIONS.items() if not survives(*copy, action)]
verdict(not lost, f"the edited DIR/f was replaced or removed by: {lost}")
