#!/usr/bin/python3
"""Rows 19 and 83: servers that are restarted one at a time fail no call.

Ten servers have the room that docs/deploy.md asks for. While the end of a save is written and read back, one server is away for 5
s and returns with all its data, and then another. With CONTROL=1 only one is.
"""
import time

from by_hand import CONTROL
from guide_sized import PACED, READ_BEGUN, guide_sized_site, paced
from kit import NAMES, OK, Job, MiB, deal, eventually, layout, require, verdict

SIZE, RANKS, NODES = 320 * MiB, 8, 4
load = layout(deal(SIZE, 16384, RANKS), SIZE)
# Reads that kept up with the writes would let the save end before the second outage.
disks = paced(2.5) | {"PACED_READ_MB_A_SECOND": 1.25}

with guide_sized_site(SIZE, keep=1, **disks) as site, Job(site.store, RANKS, NODES, patience=400) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    job.call("fill", 2)
    PACED.touch()
    job.start("write", "f", 2)
    require(eventually(READ_BEGUN.exists, 120), "the read-back did not begin")
    require(eventually(lambda: site.bytes_of_call(2) > SIZE, 120), "the save was not nearly written")
    for server in [2] if CONTROL else [2, 7]:
        require(site.store.kept() == {"f": [1]}, "the save has ended before an outage")
        site.end_server(server)
        time.sleep(5)
        site.start_server(server)
        time.sleep(2)
    saved = job.finish()
verdict(saved.status == OK, f"the save gives {NAMES[saved.status]} after {saved.seconds} s. {saved.error}")
