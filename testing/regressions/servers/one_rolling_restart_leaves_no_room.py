#!/usr/bin/python3
"""Row 83: servers that are restarted one at a time fail no call.

Ten servers have the room that docs/deploy.md asks for. When half of a save is written, each gets SIGTERM once and is started again.
The next goes 2 s after `sheaf status` has shown all up. With CONTROL=1 none is restarted.
"""
import signal
import time

from by_hand import CONTROL
from guide_sized import PACED, SERVERS, guide_sized_site, paced
from kit import NAMES, OK, Job, MiB, deal, eventually, layout, require, verdict

SIZE, RANKS, NODES = 320 * MiB, 8, 4
load = layout(deal(SIZE, 16384, RANKS), SIZE)

with guide_sized_site(SIZE, keep=1, **paced(2.5)) as site, Job(site.store, RANKS, NODES, patience=400) as job:
    require(job.save(load, "f", 1).status == OK, "the first save failed")
    job.call("fill", 2)
    PACED.touch()
    job.start("write", "f", 2)
    require(eventually(lambda: site.bytes_of_call(2) > 1.125 * SIZE / 2, 120), "the save was not caught halfway")
    for server in [] if CONTROL else range(len(SERVERS)):
        site.end_server(server, signal.SIGTERM)
        site.start_server(server)
        require(eventually(site.are_all_up, 60), f"server {server} did not come back")
        time.sleep(2)
    saved = job.finish()
verdict(saved.status == OK, f"the save gives {NAMES[saved.status]} after {saved.seconds} s. {saved.error}")
