#!/usr/bin/python3
"""Promise 74: what `sheaf rm` removes counts as never committed, and no save is based on it. The command is paused in its turn, and a running job saves
twice over part of the file. If the command then succeeds, the file must not still have the removed checkpoints' bytes. With one save it fails, as it should."""
from trap import *

ALL, PATCH = whole(MiB), layout([[(0, 100)], []], MiB)
REST = layout([[(100, MiB - 100)], []], MiB)


def is_false_success(format, numbers):
    folder = Folder(SHEAF_FORMAT=format)
    saves(folder, ALL, "f", 1, 2)
    trap = Trap(folder).on("rename f.sheaf/2 -> *", "hold")
    command = subprocess.Popen([RELEASE / "sheaf", "rm", "f"], env=os.environ | folder.env | trap.env, stderr=subprocess.DEVNULL)
    try:
        trap.wait()
        saves(folder, PATCH, "f", *numbers)
    finally:
        trap.go()
    if command.wait(120) != 0:
        return False
    read = restart(folder, REST, "f", 0, 2)
    return read.status == OK and not read.wrong


wrong = []
for format in "segments", "flat":
    require(not is_false_success(format, [3]), "the control failed")
    wrong += [format] * is_false_success(format, [3, 4])
verdict(not wrong, f"rm succeeded, and the file still has the bytes of checkpoint 2: {wrong}" if wrong else "no removal claimed a false success")
