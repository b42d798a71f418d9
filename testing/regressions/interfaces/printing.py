"""Drives prints_and_saves.c."""
import os
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, client, new_name, read_or_empty  # noqa: E402

MODEL = client(Path(__file__).resolve().parent / "prints_and_saves.c")
CLOSED = "" if os.environ.get("CONTROL") else "<&- >&- 2>&-"


def job(folder, nodes, *words, closed=CLOSED, seconds=30, **env):
    """Runs a rank on each of `nodes`. Gives their exit statuses, and each (step, save's status, load's status, wrong cells)."""
    report = SCRATCH / new_name()
    env = os.environ | folder.env | env | {"SHEAF_JOB": new_name(), "SHEAF_SIZE": str(len(nodes))}
    command = ["timeout", "-s", "KILL", seconds, "sh", "-c", f'exec "$@" {closed}', "sh", MODEL, report, *words]
    ranks = [subprocess.Popen([*map(str, command)], env=env | {"SHEAF_RANK": str(rank), "SHEAF_NODE": node},
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for rank, node in enumerate(nodes)]
    exits = [rank.wait() for rank in ranks]
    return exits, [tuple(map(int, line.split()[:4])) for line in read_or_empty(report).splitlines() if line[0].isdigit()]
