#!/usr/bin/python3
"""Rows 10 and 74: a partial save is CONFLICT if its base is older than what its job last saved or read.

A job saves 5 and 15, and `sheaf rm` takes the file back under it. Its partial save must not take the other bytes from 5, from another
checkpoint 15, from a 16 that follows 5, or from nothing.
It works again once the job has read the file, or has been told that there is none.
A base that is only damaged has not gone back, and gives CORRUPT.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import CONFLICT, CORRUPT, NOT_COMMITTED, OK, SCRATCH, Cluster, Folder, Job, MiB, image, layout, new_name, require, verdict

SIZE, HALF = 2 * MiB, MiB
WHOLE, PART = layout([[(0, HALF)], [(HALF, HALF)]], SIZE), layout([[(0, HALF)], []], SIZE)
SOURCES = {seed: image(SIZE, seed)[HALF:] for seed in (5, 15, 99)} | {"zeros": bytes(HALF)}
EXPECTED = {
    "back": ["CONFLICT", "CONFLICT", 5],
    "removed": ["CONFLICT", "CONFLICT", "zeros"],
    "saved-again": ["CONFLICT", "CONFLICT", 99],
    "overtaken": ["CONFLICT", "CONFLICT", 99],
    "followed": [99, 99, 99],
    "untouched": [15, 15, 15],
}


def succeeds(store, *command):
    done = store.sheaf(*command)
    require(done.returncode == 0, f"{command[0]} says: {done.stderr}")


def partial_save(store, job, file, number):
    """The error, or else where the undeclared half comes from."""
    if (saved := job.save(PART, file, number)).status != OK:
        return "CONFLICT" if saved.status == CONFLICT else saved.error
    succeeds(store, "export", file, out := SCRATCH / new_name())
    return next((source for source, half in SOURCES.items() if out.read_bytes()[HALF:] == half), None)


def check(store, where):
    (other := SCRATCH / new_name()).write_bytes(image(SIZE, 99))
    with Job(store, 2, 2) as job:
        for file, expected in EXPECTED.items():
            require([job.save(WHOLE, file, number).status for number in (5, 15)] == [OK, OK], f"a whole save of {file} fails")
            if file not in ("untouched", "followed"):
                succeeds(store, "rm", file, *([] if file == "removed" else ["--after", 5]))
            if file in ("saved-again", "overtaken", "followed"):
                succeeds(store, "import", other, file, "--checkpoint", 15 if file == "saved-again" else 16)
            found = [partial_save(store, job, file, number) for number in (20, 21)]
            require((read := job.read(WHOLE, file)).status in (OK, NOT_COMMITTED), f"the read of {file} gives {read}")
            found.append(partial_save(store, job, file, 22))
            if found != expected:
                verdict(False, f"{where}, for {file!r}, two partial saves and one after a read inherit from {found}")


def check_damaged_base(folder):
    with Job(folder, 2, 2) as job:
        require(job.save(WHOLE, "damaged", 5).status == OK, "a whole save fails")
        (folder.dir / "damaged.sheaf/5/description").unlink()
        if (saved := job.save(PART, "damaged", 6)).status != CORRUPT:
            verdict(False, f"a partial save over a lost description gives {saved}")


check_damaged_base(Folder())
for format_name in "segments", "flat":
    check(Folder(SHEAF_FORMAT=format_name), f"in {format_name}")
with Cluster(4, 0) as cluster:
    check(cluster, "on servers")
verdict(True, "no save mixed two states")
