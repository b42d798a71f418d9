#!/usr/bin/python3
"""Rows 171 to 173: the metrics, the guide's alerts and `sheaf top` show the cluster as it is.
A server is dead, and the maintenance server has counted the degraded bytes. It is cut off from the catalog, so another takes over.
Meanwhile the operator replaces the dead server, which changes the cluster file. Once all is repaired, the count must go back to zero.
With CONTROL=1 the cut ends before the file changes."""
import json
import re
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, ClusterFile, Site, hosts
from kit import MiB, eventually, require, slow_relay, verdict

OWNS = "is now the maintenance server"
is_connected = threading.Event()
is_connected.set()


def delay():
    is_connected.wait()
    return 0


def publish(servers):
    """Gives the file of server 0, whose way to the catalog can be cut, and that of all other hosts."""
    file = site.file("all", "catalog", servers)
    (site.dir / "new").write_text(re.sub(f'"127.0.0.1:{site.port("catalog")}"', f'"{relay}"', file.path.read_text()))
    return ClusterFile((site.dir / "new").rename(site.dir / "first.toml")), file


def degraded_by(*command):
    return json.loads(file.sheaf(*command, "--json").stdout or "{}").get("degraded_bytes")


with Site() as site:
    servers, relay = hosts("s", 6), slow_relay(f"127.0.0.1:{site.port('catalog')}", delay)
    first, file = publish(servers)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(first, servers[:1])
    require(eventually(lambda: OWNS in site.log("s0"), 60), "server 0 does not take up maintenance")
    site.start_servers(file, [None, *servers[1:]])
    file.saves("ocean", 1, size=32 * MiB)
    site.stop("s5")
    require(eventually(lambda: degraded_by("top", "--once"), 60), "maintenance counts no degraded bytes")
    require(OWNS not in site.log(*servers[1:]), "maintenance has moved too early")

    is_connected.clear()
    require(eventually(lambda: OWNS in site.log(*servers[1:]), 90), "no other server takes over")
    if CONTROL:
        is_connected.set()
        require(eventually(lambda: degraded_by("top", "--once") == 0, 120), "the dead server's stripes are not rebuilt")
    publish([*servers[:5], "spare"])
    require(eventually(lambda: "the cluster file now has" in site.log("s0"), 60), "server 0 does not follow the file")
    is_connected.set()
    site.start("spare", file, "server", "--id", 5)
    require(eventually(lambda: degraded_by("status") == 0, 120), "the cluster is not repaired")
    file.saves("ocean", 2)
    holds = eventually(lambda: degraded_by("top", "--once") == 0, 25)
    verdict(holds, f"`sheaf status` has {degraded_by('status')} degraded bytes, and `sheaf top` has {degraded_by('top', '--once')}")
