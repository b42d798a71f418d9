#!/usr/bin/python3
"""Row 86: a restart that is looked for in the wrong place is never NOT_COMMITTED. SHEAF_FROM names a directory within the run's folder,
which has checkpoints too. A file that the run never had is still new, and so is one that only a store around the named one has."""
from restarting import check, conclude, model
from kit import INVALID, NOT_COMMITTED, OK, Folder, require

first = Folder()
(first.dir / "member").mkdir()
for store, file in (first, "RESTART/ocean"), (first, "ice"), (Folder(first.dir / "member"), "land"):
    require(model(store, file, 70).status == OK, "the first run did not save")

within = {"SHEAF_FROM": str(first.dir / "RESTART")}
for file in "RESTART/ocean", "ice":
    check(f"a read of {file}", model(Folder(), file, **within).status, INVALID)
    check(f"a first save of {file}", model(Folder(), file, 1, **within).status, INVALID)
check("a file that is there", model(Folder(), "ocean", **within)[:2], (OK, 70))
check("a new file", model(Folder(), "waves", **within).status, NOT_COMMITTED)
check("a store within a store", model(Folder(), "ice", SHEAF_FROM=str(first.dir / "member")).status, NOT_COMMITTED)
conclude()
