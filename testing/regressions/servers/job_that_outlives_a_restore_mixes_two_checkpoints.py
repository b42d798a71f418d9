#!/usr/bin/python3
"""Row 10: a byte that no rank declared has its value of the previous committed checkpoint.

A backup is made at checkpoint 5, the job saves 15, and the backup is restored under it. Its partial save of 16 must not take the other
bytes from 5, however often it is tried. It works again once the job has read the file, or has saved all of it. So it is for a file that
`sheaf rm --after` has taken back.
"""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import CONFLICT, OK, SCRATCH, Cluster, Job, MiB, image, layout, new_name, require, run, verdict

SIZE, HALF = 2 * MiB, MiB
WHOLE, PART = layout([[(0, HALF)], [(HALF, HALF)]], SIZE), layout([[(0, HALF)], []], SIZE)


def succeeds(*command):
    done = cluster.sheaf(*command)
    require(done.returncode == 0, f"{command[0]} says: {done.stderr}")


def saves(file, number):
    require((saved := job.save(WHOLE, file, number)).status == OK, f"save {number} of {file} gives {saved}")


def partial_save(file, number=16):
    """The error, or else the checkpoint from which the undeclared half comes."""
    if (saved := job.save(PART, file, number)).status != OK:
        return "CONFLICT" if saved.status == CONFLICT else saved.error
    succeeds("export", file, out := SCRATCH / new_name())
    return next((seed for seed in range(1, number) if out.read_bytes() == image(SIZE, number)[:HALF] + image(SIZE, seed)[HALF:]), None)


with Cluster(4, 0, "embedded") as cluster, Job(cluster, 2, 2) as job:
    backup, data = SCRATCH / new_name(), cluster.dir / "data"
    for name in "read", "whole", "untouched", "removed":
        saves(name, 5)
    saves("removed", 15)
    succeeds("rm", "removed", "--after", 5)
    succeeds("down", cluster.dir)
    run("cp", "-a", data, backup)
    cluster.up()
    for name in "read", "whole", "new":
        saves(name, 15)

    succeeds("down", cluster.dir)
    shutil.rmtree(data)
    shutil.rmtree(backup / "catalog-0")
    backup.rename(data)
    cluster.sheaf("up", cluster.dir)
    succeeds("recover")

    found = {name: partial_save(name) for name in ("read", "whole", "new", "untouched", "removed")}
    if found != {"read": "CONFLICT", "whole": "CONFLICT", "new": "CONFLICT", "untouched": 5, "removed": "CONFLICT"}:
        verdict(False, f"after the restore, the undeclared bytes of 16 come from: {found}")
    again = partial_save("read")
    require((read := job.read(WHOLE, "read")).status == OK and read.number == 5, f"the read gives {read}")
    saves("whole", 16)
    later = [again, partial_save("read"), partial_save("whole", 17)]
    verdict(later == ["CONFLICT", 5, 16], f"a second try, one after a read and one after a whole save give {later}")
