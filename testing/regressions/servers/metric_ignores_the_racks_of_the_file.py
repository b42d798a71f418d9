#!/usr/bin/python3
"""Row 75: maintenance's count of degraded bytes, which `sheaf top` and the metrics show, is zero only with full redundancy.

Four servers are put in two racks. The same file adds servers that have yet to start, so the catalog keeps its list.
"""
import json

from by_hand import Site, hosts
from kit import MiB, eventually, require, verdict

SERVERS = hosts("server-", 4)
with Site() as site:
    file = site.file("file", "catalog", SERVERS)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, SERVERS)
    file.saves("ocean", 1, size=8 * MiB)
    site.stop("catalog", *SERVERS)
    file = site.file("file", "catalog", hosts("server-", 10), lambda number: f'failure_domain = "rack{number // 2}"')
    site.start_servers(file, SERVERS)
    site.start_catalog(file, "catalog")
    counts = []

    def has_counted():
        counts.append(json.loads(file.sheaf("top", "--json", "--interval", "100ms").stdout or "{}").get("degraded_bytes"))
        return counts[-1] is not None

    require(eventually(has_counted, 90), "maintenance counts nothing")
verdict(counts[-1] > 0, f"every group has two stripes in one rack, and {counts[-1]} bytes count as degraded")
