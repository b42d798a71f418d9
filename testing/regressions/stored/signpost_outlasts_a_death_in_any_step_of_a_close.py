#!/usr/bin/python3
"""Rows 230 and 138. A signpost names its checkpoint, and is rewritten around each commit. A job dies in each rename of its second close in
turn. The restart must get one of the two saves, and never a refusal. So must one after `sheaf rm --after`, or after an import."""
import tempfile
from pathlib import Path

from rotating import PROGRAM, Chain
from steps import HERE, SCRATCH, Launch, eventually, may_not_fire, require, shim, verdict

wrong, read = [], set()
trip = shim(HERE.parent / "paths/trip.c")
for skipped in range(40):
    chain, gates = Chain("segments"), Path(tempfile.mkdtemp(dir=SCRATCH))
    chain.job("save,rst,a")
    hold = f"rename {skipped} {gates}/held *"
    with Launch(chain.store, [PROGRAM, "save,rst,b"], 1, "mpich", preload=[trip], cwd=chain.dir, **chain.env, TRIP=hold) as job:
        require(eventually(lambda held=gates / "held.ready": held.exists() or job.process.poll() is not None, 60), "the job hangs")
        has_ended = job.process.poll() is not None
    read.add(found := chain.job("look,rst"))
    if found not in ("aaaaaa", "bbb"):
        wrong.append(f"after a death in rename {skipped}: {found}")
    if has_ended:
        # The close has no more renames.
        may_not_fire(hold)
        break
require(has_ended and read >= {"aaaaaa", "bbb"}, f"the deaths were not on both sides of the commit: {read}")

(chain.dir / "initial").write_bytes(b"i" * 128)
for command, due in (["rm", "rst", "--after", 1], "aaaaaa"), (["import", chain.dir / "initial", "rst"], "ii"):
    require(chain.store.sheaf(*command).returncode == 0, f"{command} has failed")
    if (found := chain.job("look,rst")) != due:
        wrong.append(f"after sheaf {command[0]}: {found}")
verdict(not wrong, "; ".join(wrong) or f"after {skipped} deaths every restart has found a whole save")
