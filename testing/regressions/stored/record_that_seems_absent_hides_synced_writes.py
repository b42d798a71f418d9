#!/usr/bin/python3
"""docs/mpiio.md: a read-only open is a snapshot of what its job has synced. A job overwrites a file and syncs it. It then opens the file
for reading, and one look at its draft wrongly says ENOENT, as a client's cache can. The open may fail, but must not give the previous checkpoint."""
from steps import *

STEPS = ["open a world old sheaf:f", "write_all a 0+ 100 n", "sync a", "pause synced", "open r world read sheaf:f", "read r 0 200 => read",
         "close r", "close a => close"]
ENOENT, LATER = 2, 10**9


def case(look):
    """Fails the open's look of that number. Gives what was read and committed, or None if there are fewer looks."""
    folder = Folder()
    take(folder, ["open a world new sheaf:f", "write_all a 0+ 100 o", "close a"])
    settings = fault(folder, "* */drafts/*/records/*", at=LATER + look, errno=ENOENT)
    with Steps(folder, STEPS, **settings) as job:
        job.reach("synced")
        with open(settings["SHIM_COUNT"], "r+b") as counter:
            counter.write(LATER.to_bytes(8, "little"))
        job.go("synced"), job.finish()
    faults = [line for line in settings["SHIM_LOG"].read_text().splitlines() if "<FAULT" in line]
    require(faults, f"look {look} was not seen")
    print(f"{faults[0]}: read {job.of('read', 'found')}, the close gave {job.of('close')}")
    is_read_right = all(job.of("read")) or job.of("read", "found") == ["n*200"] * 2
    return is_read_right and exported(folder, "f") == ("o*200" if all(job.of("close")) else "n*200")


wrong = [look for look in range(8) if not case(look)]
verdict(not wrong, f"old bytes were read after looks {wrong}" if wrong else "the reader always saw what its job had synced")
