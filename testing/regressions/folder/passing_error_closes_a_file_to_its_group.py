#!/usr/bin/python3
"""docs/folder.md: a flat save keeps the rights of a private DIR/FILE, and an export those of the file that it replaces.
The file system fails one change of mode with EIO. The file must not end up closed to its group, unless the command fails."""
from trap import *

load, faults, modes = whole(MiB, 1), shim(KIT / "fs_shim.c"), {}


def failing_once(name):
    """The settings that fail the first change of mode of a file whose path matches, and the log that shows it."""
    count, log = SCRATCH / new_name(), SCRATCH / new_name()
    count.write_bytes(bytes(8)), log.touch()
    return log, dict(LD_PRELOAD=str(faults), SHIM_COUNT=str(count), SHIM_LOG=str(log), SHIM_PREFIX=str(SCRATCH), SHIM_AT="0", SHIM_MATCH=f"chmod {name}")


store = Folder(SHEAF_FORMAT="flat")
log, fault = failing_once("*/unsealed.*")
with Job(store, 1, 1, **fault) as job:
    require(job.save(load, "sea", 1).status == OK, "the first save failed")
    (store.dir / "sea").chmod(0o640)
    require(job.save(load, "sea", 2).status == OK, "the second save failed")
require("FAULT" in log.read_text(), "the save met no error")
modes["a flat save"] = oct((store.dir / "sea").stat().st_mode & 0o777)

out = SCRATCH / "exports" / "sea"
out.parent.mkdir(), out.touch(), out.chmod(0o640)
log, fault = failing_once("/exports/*")
store.sheaf("export", "sea", out, **fault)
require("FAULT" in log.read_text(), "the export met no error")
modes["an export"] = oct(out.stat().st_mode & 0o777)
verdict(modes == {"a flat save": "0o440", "an export": "0o640"}, f"a file of mode 0o640 has, after one EIO in: {modes}")
