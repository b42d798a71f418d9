#!/usr/bin/python3
"""Promise 13: CORRUPT has its cause. Three reads of stored objects in a row give EIO, at each place in an export. It must still succeed."""
from itertools import count

from trap import KIT, SCRATCH, Folder, Job, MiB, OK, layout, require, shim, verdict

# So many pieces give an index that is too long for the manifest, and is read by itself.
scattered = layout([[(at, 1 + at % 7) for at in range(0, MiB, 16)]], MiB)
store = Folder()
with Job(store, 1, 1) as job:
    require(job.save(scattered, "sea", 1).status == OK, "the save failed")

faults = shim(KIT / "fs_shim.c")
out = SCRATCH / "out"
require(store.sheaf("export", "sea", out).returncode == 0, "the export without a fault failed")
expected = out.read_bytes()
wrong = {}
for at in count():
    counter = SCRATCH / f"count-{at}"
    counter.write_bytes(bytes(8))
    log = SCRATCH / f"log-{at}"
    export = store.sheaf(
        "export", "sea", out, LD_PRELOAD=str(faults), SHIM_COUNT=str(counter), SHIM_LOG=str(log), SHIM_PREFIX=str(store.dir),
        SHIM_AT=str(at), SHIM_SPAN="3", SHIM_MATCH="read */sea.sheaf/1/*-0",
    )
    if "FAULT" not in log.read_text():
        break
    if export.returncode != 0 or out.read_bytes() != expected:
        wrong[at] = export.stderr
require(at > 0, "no read failed")
verdict(not wrong, f"of {at} exports, these failed: {wrong}")
