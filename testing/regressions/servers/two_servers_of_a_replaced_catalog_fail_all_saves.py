#!/usr/bin/python3
"""Rows 164 and 21: jobs go on after `sheaf recover`, and a save is refused when too few servers are left, not before.

The catalog and two of ten servers fall silent, and the cluster is recovered on a new catalog. Saves work. Then the three return. The two
servers still follow the old catalog, so they say that every attempt is fenced, and a writer believes more such servers than parity.
Saves fail, although the other eight are sound. With CONTROL=1 the two servers return, and the old catalog does not.
"""
import signal

from by_hand import CONTROL, Job, MiB, OK, Site, deal, hosts, layout, replace_hung_catalog, require, shown
from kit import verdict

SERVERS, SIZE = hosts("server", 10), 16 * MiB
with Site() as site:
    _, new = replace_hung_catalog(site, SERVERS, ["former", *SERVERS[:2]])
    site.signal(signal.SIGKILL if CONTROL else signal.SIGCONT, "former")
    site.signal(signal.SIGCONT, *SERVERS[:2])
    status = new.sheaf("status").stdout.splitlines()[-1]
    with Job(new, 2, patience=90) as job:
        require(job.joined.status == OK, f"the join fails: {job.joined.error}")
        saved = job.save(layout(deal(SIZE, 65536, 2), SIZE), "ocean", 3)
verdict(saved.status == OK, f"`sheaf status` says {status!r}, and after {saved.seconds} s a save gets {shown(saved)}")
