#!/usr/bin/python3
"""Promise 4. Rank 0 dies after its first rename, its second, and so on, in `go_back` past three checkpoints and in `pin`. The two other
nodes must get one status, and the change must be made in full if that is success, and otherwise not at all."""
import json
import os
import subprocess
import uuid

from trap import HERE, NAMES, OK, Folder, MiB, Trap, client, image, require, saves, verdict, whole

CHANGER = client(HERE / "changer.c")
AFTER = {"go_back": [(1, False)], "pin": [(1, True), (2, False), (3, False), (4, False)]}


def listing(folder):
    return [(it["number"], "pinned" in it) for it in json.loads(folder.sheaf("ls", "--json").stdout)["files"][0]["checkpoints"]]


def sweep(form, call):
    """What has gone wrong."""
    wrong, statuses = [], set()
    for skipped in range(100):
        folder = Folder(SHEAF_JOB=uuid.uuid4().hex, SHEAF_FORMAT=form, SHEAF_KEEP="4")
        saves(folder, whole(MiB), "f", 1, 2, 3, 4)
        before = listing(folder)
        trap = Trap(folder).on("@(rename|exchange) f.sheaf/*", "killafter", first=skipped)
        env = os.environ | folder.env | {"SHEAF_SIZE": "3"}
        ranks = [subprocess.Popen([CHANGER, "f", call, "1"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True,
                                  env=env | {"SHEAF_RANK": str(rank), "SHEAF_NODE": f"n{rank}"} | ({} if rank else trap.env))
                 for rank in range(3)]
        ends = {int(rank.communicate(timeout=90)[0].split()[0]) for rank in ranks[1:]}
        statuses |= ends
        is_right = len(ends) == 1 and listing(folder) == (AFTER[call] if OK in ends else before)
        if is_right and form == "flat":
            is_right = (folder.dir / "f").read_bytes() == image(MiB, listing(folder)[-1][0])
        if not is_right:
            wrong.append(f"{form}, {call}, after {skipped + 1} renames: {[NAMES[it] for it in ends]} and {listing(folder)}")
        if ranks[0].wait(30) == 0:
            break
    require(len(statuses) > 1, f"{call} has met only one status")
    return wrong


found = [it for form in ("segments", "flat") for call in AFTER for it in sweep(form, call)]
verdict(not found, "; ".join(found) or "each call has taken effect, in full, just if it has succeeded")
