#!/usr/bin/python3
"""Promise 33: `sheaf rm` works in a full folder. Another program goes on trying to write, and so takes whatever room is made."""
import threading

from full import LOAD, Folder, fill, mounted, require, saves, verdict


def goes_back(has_writer):
    with mounted("-t", "tmpfs", "-o", "size=16m", "tmpfs") as place:
        folder, over = Folder(place, SHEAF_FORMAT="flat"), threading.Event()
        saves(folder, LOAD, "f", 1, 2)
        fill(folder)

        def write():
            while has_writer and not over.is_set():
                fill(folder)

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        done = folder.sheaf("rm", "f", "--after", "1")
        over.set()
        writer.join()
        require(done.returncode == 0 or "No space left" in done.stderr, done.stderr)
        return done.returncode == 0


require(goes_back(False), "the control failed")
holds = all(goes_back(True) for _ in range(20))
verdict(holds, "rm " + ("has worked" if holds else "fails for lack of room beside another writer"))
