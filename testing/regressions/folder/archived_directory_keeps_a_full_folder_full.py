#!/usr/bin/python3
"""Promise 33. An old run's directory has been moved away, and a symbolic link left in its place. A job dies in a save of another file,
in a folder with room for three checkpoints. The next job must free that save, and succeed. Needs root, for a tmpfs."""
from trap import OK, SCRATCH, Folder, MiB, killed_save, mounted, name, run, save, saves, verdict, whole

SIZE = 8 * MiB
with mounted("-t", "tmpfs", "-o", "size=32m", "tmpfs") as place:
    folder = Folder(place)
    saves(folder, whole(SIZE), "f", 1, 2)
    saves(folder, whole(1000), "old/f", 1, 2)
    run("mv", place / "old", SCRATCH / "archive")
    (place / "old").symlink_to(SCRATCH / "archive")
    killed_save(folder, whole(SIZE, 1), "f", 3, "rename * -> */turn")
    saved = save(folder, whole(SIZE), "f", 3)
verdict(saved.status == OK, f"the save gave {name(saved.status)}: {saved.error}")
