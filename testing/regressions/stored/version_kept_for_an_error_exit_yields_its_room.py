#!/usr/bin/python3
"""Row 253. With SHEAF_KEEP=1, a close that writes less than the one before keeps the version before it, in case its job exits with an
error. That version must go with the next commit, and a folder with room for only two must still take every save.
Needs root, for a tmpfs."""
import sys

from steps import HERE, Folder, MiB, take, verdict

sys.path.insert(0, str(HERE.parent / "folder"))
from trap import kept, mounted

SIZE, RANKS = 16 * MiB, 2
shrinking = [step for less in range(4) for step in
             ["open a world new sheaf:f", "resize a 0", f"write_all a 0+ {SIZE // RANKS - less} c", "close a"]]
found = {}
for room in 2, 8:
    with mounted("-t", "tmpfs", "-o", f"size={room * SIZE + 8 * MiB}", "tmpfs") as place:
        folder = Folder(place, SHEAF_KEEP="1", SHEAF_COMPRESS="off")
        found[room] = take(folder, shrinking).failures(), kept(folder, "f")
verdict(all(it == ([], [3, 4]) for it in found.values()), f"the failures and what is kept, by the room: {found}")
