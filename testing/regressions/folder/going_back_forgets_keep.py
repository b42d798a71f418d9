#!/usr/bin/python3
"""A file remembers how many checkpoints it keeps, and that number is never lowered. A job raises it to 10. The user goes back to a checkpoint
from before that, and restarts with only SHEAF_STORE. Nothing may expire, even if the command is killed as soon as it has removed the last.
A new file of the same name must not remember the number. In the control he goes back to the job's first checkpoint."""
from trap import *


def import_as(folder, *numbers, **env):
    for number in numbers:
        (SCRATCH / "in").write_bytes(image(4096, number))
        require(folder.sheaf("import", SCRATCH / "in", "f", "--checkpoint", number, **env).returncode == 0, "an import failed")


def listed(folder):
    return [it["number"] for it in json.loads(folder.sheaf("ls", "f", "--json").stdout)["files"][0]["checkpoints"]]


def kept_after(target, format, is_killed=False):
    """What is kept after two more saves, and what a new file keeps of three."""
    folder = Folder(SHEAF_FORMAT=format)
    import_as(folder, 1, 2)
    import_as(folder, 3, 4, SHEAF_KEEP="10")
    trap = Trap(folder)
    if is_killed:
        trap.on("rename f.sheaf/3 *", "killafter")
    done = folder.sheaf("rm", "f", "--after", target, **trap.env)
    require((done.returncode != 0) == is_killed and listed(folder)[-1] == target, f"going back gave {done}")
    import_as(folder, 5, 6)
    old = listed(folder)
    require(folder.sheaf("rm", "f").returncode == 0, "the removal failed")
    import_as(folder, 1, 2, 3)
    return old, listed(folder)


require(kept_after(3, "segments") == ([1, 2, 3, 5, 6], [2, 3]), "the control failed")
found = {(format, is_killed): kept_after(2, format, is_killed) for format in ("segments", "flat") for is_killed in (False, True)}
verdict(all(it == ([1, 2, 5, 6], [2, 3]) for it in found.values()), f"kept are {found}")
