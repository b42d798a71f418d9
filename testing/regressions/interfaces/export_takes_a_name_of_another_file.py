#!/usr/bin/python3
"""Promise 34: a flat file is its own newest checkpoint. An export must not replace that of another file or store, nor its list, and must
not take a name that a later save needs. Outside a store any name will do."""
from restarting import check, conclude, model
from kit import OK, SCRATCH, Folder, require

folder, other = Folder(SHEAF_FORMAT="flat"), Folder(SHEAF_FORMAT="flat")
for store, file, step in (folder, "ocean", 1), (folder, "ice", 2), (other, "ocean", 3):
    require(model(store, file, step).status == OK, "a save failed")


def is_exported(path):
    return folder.sheaf("export", "ocean", path).returncode == 0


for path in folder.dir / "ice", folder.dir / "ice.sheaf.json", other.dir / "ocean":
    before = path.read_bytes()
    check(f"onto {path.name}", (is_exported(path), path.read_bytes() == before), (False, True))
for store in folder, other:
    check("to new.sheaf", (is_exported(store.dir / "new.sheaf"), (store.dir / "new.sheaf").exists()), (False, False))
for path in SCRATCH / "new.sheaf", folder.dir / "ocean.bin":
    check(f"to {path.name}", is_exported(path), True)
conclude()
