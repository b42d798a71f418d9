#!/usr/bin/python3
"""Promises 1, 10 and 12: lost bytes are an error, and never zeros. The data files of a checkpoint are purged. A writer may still open it,
since it may be about to empty it. Whatever the writer does then, each read and close must fail or have the right bytes."""
from steps import *

PART = 2 * MiB
SIZE = 2 * PART
OLD = f"o*{PART}"
UPDATED = f"n*8 o*{SIZE - 8}"
SMALL = "write_all a 0+ 4 n"
# The steps between the open and the close, and what the file has if the close succeeds. A step named `read` must fail or give OLD.
CASES = {
    "reads": ([f"read_all a 0+ {PART} => read", SMALL], UPDATED),
    "reads alone": ([SMALL, "sync a", f"read a {PART} {PART} => read"], UPDATED),
    "is followed by a reader": ([SMALL, "sync a", "open b world read sheaf:f", f"read b {PART} {PART} => read", "close b"], UPDATED),
    "shrinks and grows": (["resize a 100", "resize a 200"], "o*100 0*100"),
    "appends in bulk": ([f"write_all a {SIZE}+ {16 * MiB} n"], f"o*{SIZE} n*{32 * MiB}"),
    "piles up layers": ([SMALL, "sync a"] * 40, UPDATED),
    "has a second open": (["1: open b self old sheaf:f", "1: write b 0 8 n", "1: close b => other", SMALL], UPDATED),
    "overwrites all": ([f"write_all a 0+ {PART} n"], f"n*{SIZE}"),
}


def purged(format):
    folder = Folder(SHEAF_FORMAT=format)
    take(folder, ["open a world new sheaf:f", f"write_all a 0+ {PART} o", "close a"])
    for path in (folder.dir / "f.sheaf").rglob("*"):
        if path.is_file() and path.stat().st_size >= MiB:
            path.unlink()
    require(exported(folder, "f") is None, "the damage did not show")
    return folder


wrong = []
for format, (name, (steps, wanted)) in itertools.product(["segments", "flat"], CASES.items()):
    folder = purged(format)
    job = take(folder, ["open a world old sheaf:f => open", *steps, "close a => close"])
    closes = job.of("close") + (job.of("other") if "other" in job.names else [])
    reads = list(zip(job.of("read"), job.of("read", "found"))) if "read" in job.names else []
    found = exported(folder, "f")
    print(f"{format}, {name}: the open gave {job.of('open')}, reads {reads}, closes {closes}, and the file has {found}")
    require(closes, "the job did not reach its close")
    wrong += [f"{format}, {name}: a read gave {got}" for error, got in reads if not error and got != OLD]
    wrong += [f"{format}, {name}: a close succeeded, and the file has {found}"] * (0 in closes and found != wanted)
verdict(not wrong, "; ".join(wrong) or "no read or close passed off lost bytes as good")
