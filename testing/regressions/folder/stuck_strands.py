"""Saves while the first file of each of the first eight ranks is stuck. Those ranks are one node."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, Folder, Job, MiB, arm, deal, layout, shim, verdict

RANKS_A_NODE = 8
SHIM = Path(__file__).with_name("stuck_target.c")


def judge(nodes):
    ranks = nodes * RANKS_A_NODE
    size = nodes * 128 * MiB
    pieces = layout(deal(size, MiB, ranks), size)
    waited = []
    for moment in ("first", "sync"):
        log = SCRATCH / f"{moment}.log"
        arm(SHIM, moment)
        stuck = dict(LD_PRELOAD=str(shim(SHIM)), STUCK_AT=moment, STUCK_FIRST=str(RANKS_A_NODE))
        with Job(Folder(), ranks, nodes, patience=90, log=log, SHEAF_LOG="info", **stuck) as job:
            status = job.save(pieces, "f", 1).status
            read = job.read(pieces, "f")
        if (status, read.status, read.wrong) != (OK, OK, 0):
            verdict(False, f"{moment}: the save gives status {status}, and then {read}")
        told = log.read_text()
        if "the leader moves the bytes" in told or "has not answered for 10 s" in told.partition("late_file")[0]:
            waited.append(moment)
        elif "late_file" not in told:
            verdict(False, f"{moment}: the coordinator found no late file. The job said: {told}")
    verdict(not waited, f"the ranks waited 10 s at {waited}" if waited else "the node's task was granted again")
