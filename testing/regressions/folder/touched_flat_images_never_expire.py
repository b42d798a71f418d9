#!/usr/bin/python3
"""Promise 41. A job script touches all files, against the site's purge. That changes no image, so a flat file must not keep more and more,
and a folder that has room for one more checkpoint than it keeps must go on taking saves. Needs root, for a tmpfs."""
from trap import OK, SCRATCH, Folder, MiB, kept, mounted, name, run, save, saves, verdict, whole


def touch_all(folder: Folder) -> None:
    run("find", folder.dir, "-type", "f", "-exec", "touch", "{}", "+")


load, wrong = whole(100_000), []
for keep, most in (3, 3), (6, 6), (12, 13):
    folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP=str(keep))
    saves(folder, load, "f", *range(1, keep + 1))
    counts = []
    for number in range(keep + 1, keep + 5):
        touch_all(folder)
        saves(folder, load, "f", number)
        counts.append(len(kept(folder, "f")))
    if not keep <= min(counts) <= max(counts) <= most:
        wrong.append(f"a file that keeps {keep} has {counts} after its saves")

# An edit must still be found among the images that are only touched.
folder = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="3")
saves(folder, load, "f", 1, 2, 3)
with open(next(folder.dir.glob("f.sheaf/2/*-0-0")), "r+b") as edited:
    edited.write(b"an edit")
touch_all(folder)
saves(folder, load, "f", 4)
if kept(folder, "f") != [1, 2, 3, 4]:
    wrong.append(f"with 2 edited, a file that keeps 3 has {kept(folder, 'f')}")

folder, log = Folder(SHEAF_FORMAT="flat", SHEAF_KEEP="6"), SCRATCH / "log"
saves(folder, load, "f", *range(1, 7))
touch_all(folder)
saves(folder, load, "f", *range(7, 13), log=log, SHEAF_LOG="info")
if not 5 <= (readings := log.read_text().count("comparing")) <= 6:
    wrong.append(f"one touch of six images has cost {readings} readings")

for keep, size, room in (6, 4, 32), (10, 8, 95):
    with mounted("-t", "tmpfs", "-o", f"size={room}m", "tmpfs") as place:
        folder, load = Folder(place, SHEAF_FORMAT="flat", SHEAF_KEEP=str(keep)), whole(size * MiB)
        saves(folder, load, "f", *range(1, keep + 1))
        touch_all(folder)
        statuses = [save(folder, load, "f", keep + later).status for later in (1, 2, 3)]
    if statuses != [OK] * 3:
        wrong.append(f"with room for {keep + 1}, saves gave {list(map(name, statuses))}")
verdict(not wrong, "; ".join(wrong) or "touched images expire")
