#!/usr/bin/python3
"""Row 1, and "a sync that fails is never tried again". The nodes of a partial save share the syncs of what it inherits. One sync fails,
and its answer takes 4 s, which is less than a sync may take. Another node races the task and syncs the file again, which succeeds,
although the bytes may be lost. The save must not commit that very file. With CONTROL=1 the failure is prompt."""

import errno
import os

from trap import Folder, HERE, Job, MiB, Model, OK, Trap, deal, kept, layout, name, require, restart, save, shim, verdict

RANKS = 14
SIZE = RANKS * 8 * MiB
lists, pieces = deal(SIZE, 65536, RANKS), deal(8192, 4096, 2)
load, folder = layout(lists, SIZE), Folder()
with Job(folder, RANKS, 1) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    job.leave()
inherited = max((folder.dir / "f.sheaf/1").rglob("*-*"), key=lambda path: path.stat().st_size)
failure = Trap(folder).on(f"fsync */save-*/{inherited.name}", "fail", errno.EIO)
preload = f"{shim(HERE / 'slow_failure.c')} {failure.env['LD_PRELOAD']}"
saved = save(
    folder,
    layout(pieces, SIZE),
    "f",
    2,
    **failure.env | {"LD_PRELOAD": preload},
    FAILURE_TAKES="0" if os.environ.get("CONTROL") == "1" else "4",
)
if saved.status != OK:
    verdict(kept(folder, "f") == [1], f"the save gave {name(saved.status)}, and {kept(folder, 'f')} are kept")
is_same = any(map(inherited.samefile, (folder.dir / "f.sheaf/2").rglob(inherited.name)))
found = restart(folder, load, "f", 2, Model().after(lists, SIZE, 1).after(pieces, SIZE, 2))
verdict(
    not is_same and (found.status, found.wrong) == (OK, 0),
    f"the save succeeded after {saved.seconds} s with {'that very file' if is_same else 'a copy'}, and a restart gave "
    f"{name(found.status)} with {found.wrong} wrong",
)
