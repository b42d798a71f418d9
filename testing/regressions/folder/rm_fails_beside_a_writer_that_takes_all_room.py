#!/usr/bin/python3
"""Promise 33: `sheaf rm` works in a full folder. Another program goes on trying to write, and so takes whatever room is made."""
from pathlib import Path

from full import LOAD, Folder, fill, mounted, require, saves, shim, verdict


def goes_back(has_writer):
    with mounted("-t", "tmpfs", "-o", "size=16m", "tmpfs") as place:
        folder = Folder(place, SHEAF_FORMAT="flat")
        saves(folder, LOAD, "f", 1, 2)
        fill(folder)
        writer = {"LD_PRELOAD": str(shim(Path(__file__).with_name("takes_all_room.c"))), "FILLER": str(folder.dir / "filler")}
        done = folder.sheaf("rm", "f", "--after", "1", **writer if has_writer else {})
        require(done.returncode == 0 or "No space left" in done.stderr, done.stderr)
        return done.returncode == 0


require(goes_back(False), "the control failed")
holds = goes_back(True)
verdict(holds, "rm " + ("has worked" if holds else "fails for lack of room beside another writer"))
