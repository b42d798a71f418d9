#!/usr/bin/python3
"""Promises 241 and 244. A command that pins, or a job that sets a damaged checkpoint aside, is killed at each rename in turn.
The next job must resume from a whole checkpoint and save, and neither checkpoint may have been lost."""
import itertools
import shutil

from trap import RELEASE, Folder, Trap, attempt, client, may_not_fire, require, run, verdict

model, wrong, kills = client("examples/checkpoint.c"), [], 0


def damaged_run(format):
    """It has checkpoints 2 and 3, of which 3 has lost its description."""
    folder = Folder(SHEAF_FORMAT=format)
    run(model, **folder.env)
    (folder.dir / "field.sheaf/3/description").unlink()
    (folder.dir / "field.sheaf/3/witness").touch()
    return folder


may_not_fire("rename *")  # The last try of each series runs to its end.
for format, command in itertools.product(["segments", "flat"], [[RELEASE / "sheaf", "pin", "field", 2], [model]]):
    for step in itertools.count():
        folder = damaged_run(format)
        trap = Trap(folder).on("rename *", "killafter", first=step)
        first = attempt(*command, **folder.env, **trap.env)
        # From its first save on, the job is like any other.
        if not trap.hits() or "saved step 3" in first.stdout or (folder.dir / "field.sheaf/4").exists():
            break
        kills += 1
        case = f"{format}, {command[-1]}, after {trap.hits()[0]}"
        pin = folder.sheaf("pin", "field", 2)
        second = attempt(model, **folder.env)
        if pin.returncode or second.returncode or "restarted from step" not in second.stdout:
            wrong.append(f"{case}: {pin.stderr} {second.stderr}")
        elif folder.sheaf("verify", "field").returncode or not (folder.dir / "field.sheaf/2").exists():
            wrong.append(f"{case}: checkpoint 2 has gone, or one is damaged")
        elif not list(folder.dir.glob("field.sheaf/set-aside/3@*/witness")):
            wrong.append(f"{case}: checkpoint 3 was not set aside")
        shutil.rmtree(folder.dir)
require(kills >= 12, f"there were only {kills} kills")
verdict(not wrong, "; ".join(wrong) or f"all of {kills} kills were survived")
