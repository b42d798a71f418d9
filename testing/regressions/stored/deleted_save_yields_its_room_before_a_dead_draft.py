#!/usr/bin/python3
"""CONTRACT, "a deleted file": it yields its room last. A job deletes its restart, and dies while it writes that anew. The next job writes
another file, which fits once the dead job's draft is gone. That draft was never synced, and is of no use. The only whole save must stay.
In the control the first job dies before it writes."""
import os

from acts import Run
from steps import MiB, mounted, require, take, verdict

wrong = []
for route in "ordinary", "flat", "segments":
    # The close of a flat file needs room for a copy.
    with mounted("-t", "tmpfs", "-o", "size=60m" if route == "flat" else "size=48m", "tmpfs") as disk:
        run = Run(route, place=disk, FIELD=2 * MiB)
        run.job("save:rst:a")
        write = [] if os.environ.get("CONTROL") else [f"write_all a 0+ {10 * MiB} b"]
        take(run.store, ["0: delete rst", "meet", "open a world new rst", *write, "crash"], cwd=disk, **run.settings)
        require(run.job("read:rst") == "read=refused", f"{route}: the deleted file is not kept")
        job = take(run.store, ["open a world new rst.log", f"write_all a 0+ {10 * MiB} c", "close a"], cwd=disk, **run.settings)
        files = [file.read_bytes() for file in disk.rglob("*") if file.is_file()]
        if not any(b"a" * 4096 in data for data in files):
            draft = "stays" if any(b"b" * 4096 in data for data in files) else "is gone"
            wrong.append(f"{route}: the whole save is deleted, the dead draft {draft}, {run.job('read:rst')}, failed: {job.failures()}")
verdict(not wrong, "; ".join(wrong) or "the whole save is kept")
