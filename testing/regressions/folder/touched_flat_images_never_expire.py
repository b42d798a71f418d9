#!/usr/bin/python3
"""Promise 41. A job script touches all files, against the site's purge. That changes no image, so a flat file must not keep more and more,
and a folder that has room for one more checkpoint than it keeps must go on taking saves. Needs root, for a tmpfs."""
from trap import OK, Folder, MiB, kept, mounted, name, run, save, saves, verdict, whole


def touch_all(folder: Folder) -> None:
    run("find", folder.dir, "-type", "f", "-exec", "touch", "{}", "+")


load, wrong = whole(100_000), []
for keep, most in (3, 3), (6, 8):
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

with mounted("-t", "tmpfs", "-o", "size=32m", "tmpfs") as place:
    folder, load = Folder(place, SHEAF_FORMAT="flat", SHEAF_KEEP="6"), whole(4 * MiB)
    saves(folder, load, "f", *range(1, 7))
    touch_all(folder)
    statuses = [save(folder, load, "f", number).status for number in (7, 8, 9)]
if statuses != [OK] * 3:
    wrong.append(f"with room for seven, saves gave {list(map(name, statuses))}")
verdict(not wrong, "; ".join(wrong) or "touched images expire")
