#!/usr/bin/python3
"""Rows 4 and 22: every rank gets the same status from a join, and waits longer only for a late rank.

The catalog's host hangs, is replaced, and wakes. A job with the old cluster file joins there. Rank 0 learns from the servers that this
catalog is outdated, and gives up after 22 s. Nothing marks the catalog, so the other nodes wait for rank 0 for all of SHEAF_LATENESS, which
is ten minutes by default, and get another status. With CONTROL=1 the host does not wake.
"""
import signal

from by_hand import CONTROL, Job, NAMES, Site, hosts, replace_hung_catalog
from kit import verdict

with Site() as site:
    old, _ = replace_hung_catalog(site, hosts("server", 6), ["former"])
    if not CONTROL:
        site.signal(signal.SIGCONT, "former")
    with Job(old, 2, patience=90, SHEAF_LATENESS="45") as job:
        joins = [(NAMES[one["status"]], round(one["returned"] - one["entered"])) for _, one in sorted(job.answers.items())]
verdict(len({status for status, _ in joins}) == 1, f"the ranks' joins give these, after so many seconds: {joins}")
