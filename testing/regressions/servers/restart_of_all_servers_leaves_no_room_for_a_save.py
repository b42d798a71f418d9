#!/usr/bin/python3
"""Row 135: a save needs room only for the new checkpoint beside the kept ones.

Ten servers have the room that docs/deploy.md asks for. All restart together when eight have synced their shares of a save, and two
have not. Those two end first, and the others as soon as the save has noticed. With CONTROL=1 only one of those two restarts.
"""
import os

from by_hand import CONTROL
from guide_sized import PACED, SERVERS, guide_sized_site, paced
from kit import NAMES, OK, SCRATCH, Job, MiB, deal, eventually, found_in, layout, require, verdict

SIZE, UNSYNCED = 200 * MiB, 2
load = layout(deal(SIZE, 65536, 4), SIZE)
held = SCRATCH / "held"


def have_the_others_synced():
    is_written = site.bytes_of_call(2) >= 1.125 * SIZE
    return is_written and not any(found_in(site.data(host), "*.open") for host in SERVERS[UNSYNCED:])


with guide_sized_site(SIZE, keep=1, **paced(2.5, "held_seal.c")) as site:
    # Only the servers that start from now on can have their syncs held.
    os.environ["HELD_SEAL"] = str(held)
    for server in range(UNSYNCED):
        site.end_server(server)
        site.start_server(server)
    require(eventually(site.are_all_up, 60), "a server did not come back")
    with Job(site.store, patience=300) as job:
        require(job.save(load, "f", 1).status == OK, "the first save failed")
        held.touch()
        job.start("write", "f", 2)
        require(eventually(have_the_others_synced, 30), "the save was not written and synced")
        restarting = range(1 if CONTROL else len(SERVERS))
        PACED.touch()
        written = site.bytes_of_call(2)
        for server in restarting[:UNSYNCED]:
            site.end_server(server)
        # If no quorum were left by then, the save would only wait.
        require(eventually(lambda: site.bytes_of_call(2) >= written + MiB, 60), "the save did not begin to do without them")
        for server in restarting[UNSYNCED:]:
            site.end_server(server)
        held.unlink()
        for server in restarting:
            site.start_server(server)
        saved = job.finish()
verdict(saved.status == OK, f"with all servers back, the save gives {NAMES[saved.status]}")
