"""Telling that a job writes in strands, from the kernel's list of connections."""
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import eventually, require, run


def require_strands(cluster, job, nodes):
    """Call this during a save, or just after one. Without strands, only the leader of each of the `nodes` talks to the servers."""
    servers = {server["address"] for server in cluster.role("server")}
    ranks = {rank.pid for rank in job.ranks}

    def writing_ranks():
        rows = [line.split() for line in run("ss", "-Htnp", "state", "established").splitlines()]
        return ranks & {int(pid) for row in rows if row[3] in servers for pid in re.findall(r"pid=(\d+)", row[-1])}

    require(eventually(lambda: len(writing_ranks()) > nodes, 20), "the save is not in strands")
