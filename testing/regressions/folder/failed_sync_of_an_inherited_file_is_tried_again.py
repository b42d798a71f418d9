#!/usr/bin/python3
"""Promise 1. After a failed sync the next one succeeds, although the bytes may be lost. So a partial save whose sync of an inherited
file has failed must not commit that very file. It may copy it, or fail."""
from trap import *

SIZE = 2 * MiB
load, folder = whole(SIZE), Folder()
saves(folder, load, "f", 1)
inherited = "|".join(path.name for path in (folder.dir / "f.sheaf/1").rglob("*-*"))
trap = Trap(folder).on(f"fsync */save-*/@({inherited})", "fail", errno.EIO)
pieces = deal(8192, 4096, 2)
saved = save(folder, layout(pieces, SIZE), "f", 2, **trap.env)
if not trap.hits():
    verdict(False, "no inherited file was synced")
if saved.status != OK:
    verdict(kept(folder, "f") == [1], f"the save gave {name(saved.status)}, and {kept(folder, 'f')} are kept")
failed = Path(trap.hits()[0]).name
[old], [new] = ((folder.dir / f"f.sheaf/{number}").rglob(failed) for number in (1, 2))
found = restart(folder, load, "f", 2, Model().after(deal(SIZE, 65536, 2), SIZE, 1).after(pieces, SIZE, 2))
verdict(not old.samefile(new) and (found.status, found.wrong) == (OK, 0),
        f"checkpoint 2 has {'that very file' if old.samefile(new) else 'a copy'}, and a restart gave {name(found.status)} with {found.wrong} wrong")
