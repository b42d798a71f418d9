#!/usr/bin/python3
"""Promise 95: rank 0's SHEAF_COMPRESS counts, so that `on` always compresses and `off` never does.
Two ranks of one node differ in it, and rank 1 joins first. It becomes the leader, and its own value is used without a word.
With CONTROL=1 rank 0 joins first."""
import json
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, INVALID, Job, MiB, OK, deal, layout, require, verdict  # noqa: E402

SIZE, LATE = 8 * MiB, 1 if os.environ.get("CONTROL") else 0
load = layout(deal(SIZE, 65536, 2), SIZE)


def stored_with(*values):
    """What a checkpoint of zeros takes, if each rank has one of the `values`."""
    def wrap(rank):
        return ["env", f"SHEAF_COMPRESS={values[rank]}", "sh", "-c", f'sleep {3 * (rank == LATE)}; exec "$0"']

    folder = Folder()
    with Job(folder, ranks=2, nodes=1, wrap=wrap) as job:
        if job.joined.status == INVALID:
            verdict(True, f"the join is refused: {job.joined.error}")
        job.call("load", load)
        job.call("fill", 0)
        require(job.call("write", "model", 1).status == OK, "the save failed")
    return json.loads(folder.sheaf("ls", "--json").stdout)["files"][0]["checkpoints"][0]["stored"]


on, off = stored_with("on", "off"), stored_with("off", "on")
verdict(on < SIZE and off == SIZE, f"of {SIZE} bytes, {on} are stored if rank 0 says on, and {off} if it says off")
