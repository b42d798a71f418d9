#!/usr/bin/python3
"""Promises 13 and 23: all nodes see one SHEAF_FROM. It is empty when rank 0 starts, and another job saves its first checkpoint there before
rank 1 does. Nothing is wrong, so the join must not give INVALID."""
from trap import *

load = whole(MiB)


def join(is_saved_meanwhile):
    other, gate = Folder(), SCRATCH / uuid.uuid4().hex
    folder = Folder(SHEAF_FROM=str(other.dir))
    late = lambda rank: ["sh", "-c", f'until [ -e {gate} ]; do sleep 0.1; done; exec "$@"', "sh"] if rank else []
    job = Job(folder, 2, wrap=late)
    require(eventually(lambda: found_in(folder.dir, ".sheaf/jobs/*"), 30), "rank 0 did not start")
    if is_saved_meanwhile:
        saves(other, load, "f", 1)
    gate.touch()
    with job:
        return job.joined


require(join(False).status == OK, "the control failed")
joined = join(True)
verdict(joined.status == OK, f"the join gave {name(joined.status)} {joined.error}")
