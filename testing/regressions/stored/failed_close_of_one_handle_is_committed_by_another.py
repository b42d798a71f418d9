#!/usr/bin/python3
"""Promises 2 and 3: a failed attempt never becomes visible. A job has a file open, and overwrites it through a second handle, with a sync
half way. The close of that handle fails, and the first stays open. The job then opens the file again, appends and closes.
That may fail, but nothing of the failed close may show."""
from steps import *

EACCES = 13
RANKS = {"world": "0,1,2,3", "pair": "0,1", "self": "0"}
DATA = "write */drafts/*/group-*"


def program(kept, failing, appending):
    """The arguments are the communicators of the three handles. Rank 1 appends."""
    appenders = "1" if appending == "self" else RANKS[appending]
    return [f"{RANKS[kept]}: open a {kept} old sheaf:f",
            f"{RANKS[failing]}: open b {failing} old sheaf:f", "0: write b 0 100 x", f"{RANKS[failing]}: sync b", "0: write b 100 100 x",
            "pause written", f"{RANKS[failing]}: close b => failed", "pause closed",
            f"{appenders}: open c {appending} old sheaf:f", "1: write c 200 8 n", f"{appenders}: close c => next", "meet"]


def case(comms, failing_calls):
    folder = Folder()
    outage = Outage(folder, EACCES)
    take(folder, ["open a world new sheaf:f", "write_all a 0+ 100 o", "close a"])
    with Steps(folder, program(*comms), ranks=4, **outage.settings | {"SHIM_MATCH": failing_calls}) as job:
        job.reach("written")
        outage.switch(True)
        job.go("written"), job.reach("closed")
        outage.switch(False)
        job.go("closed"), job.finish()
    require(all(job.of("failed")), f"the close did not fail, with {comms}")
    found = exported(folder, "f")
    print(f"{comms}, {failing_calls}: the next close gave {job.of('next')}, and the file has {found}")
    return found == ("o*200" if any(job.of("next")) else "o*200 n*8")


# If all calls fail the store cannot be told, so there a rank of the failed close takes part in the next open.
CASES = [(("world", "self", "self"), DATA), (("self", "self", "self"), DATA), (("world", "world", "pair"), "*"), (("self", "self", "world"), "*")]
wrong = [comms for comms, failing_calls in CASES if not case(comms, failing_calls)]
verdict(not wrong, f"half of a failed close was committed, with handles on {wrong}" if wrong else "nothing of a failed close was committed")
