"""A cluster whose catalog is full. Attributes no longer go there, so an earlier version has filled it: see make_full_catalog."""
import os
import re
import socket
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import NO_SPACE, Cluster, attempt, client, kill_and_wait, require, run

HERE = Path(__file__).resolve().parent

CLAIMS = []


def claim_port():
    """A port that no outgoing connection is given, and that no other script takes while this one's server is down."""
    for port in range(61_000, 65_536):
        with suppress(OSError):
            claim = socket.socket(socket.AF_UNIX)
            claim.bind(f"\0sheaf-full-catalog-{port}")
            # Only once it is claimed, or the trial could keep another script's server from starting.
            socket.create_server(("127.0.0.1", port)).close()
            CLAIMS.append(claim)
            return port
    require(False, "no port is free")


class FullCluster(Cluster):
    """It has some 330 files, from member-0 on, and about 80 MiB of records. The script misses unless a new file is refused for that."""

    def __init__(self):
        super().__init__(3, 1)
        self.dir.mkdir()
        run("tar", "--no-same-owner", "-xf", HERE / "full_catalog.tar.xz", "-C", self.dir)
        file = self.dir / "cluster.toml"
        file.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda _: f"127.0.0.1:{claim_port()}", file.read_text()))

    def save(self, first, count, last):
        """Saves checkpoints `last - 1` and `last` of so many files, until one is refused."""
        # All copies of the archive are one cluster to a job, so scripts that run side by side need names of their own.
        alone = {"SHEAF_JOB": f"{os.getpid()}-from-{first}-to-{last}", "SHEAF_RANK": "0", "SHEAF_SIZE": "1"}
        return attempt(client(HERE / "grown_files.c"), first, count, last, 130_000, timeout=300, **self.env | alone)

    def require_full(self):
        refused = self.save(1000, 1, 2)
        require(refused.returncode == NO_SPACE and "catalog" in refused.stderr, f"the catalog is not full: {refused.stderr[-200:]}")

    def restart_servers(self):
        """Their peaks then leave out the whole cluster's start, which cold_start_of_a_full_catalog_breaks_server_memory judges."""
        kill_and_wait(*[server["pid"] for server in self.role("server")])
        self.up()

    def peak_of_servers(self):
        """In MB."""
        peaks = [process["peak_memory"] for process in self.status()["processes"] if process["role"] == "server"]
        require(all(peaks), "a server did not answer")
        return max(peaks) // 10**6
