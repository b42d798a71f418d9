#!/usr/bin/python3
"""Promises 44 and 182. An earlier build lets no pinned checkpoint expire. Its own checkpoints do not say where they were committed,
so they count as pinned until they are unpinned, and then expire as before."""
import shutil

from trap import OK, SCRATCH, Folder, MiB, fixture, kept, require, restart, run, saves, verdict, whole

earlier, load = fixture("OLD_BUILD") / "sheaf", whole(MiB)
(SCRATCH / "input").write_text("some bytes")


def earlier_saves(folder, *numbers):
    for number in numbers:
        run(earlier, "import", SCRATCH / "input", "f", "--checkpoint", number, **folder.env)


pinned = Folder(SHEAF_KEEP="2")
saves(pinned, load, "f", 1, 2)
require(pinned.sheaf("pin", "f", 1).returncode == 0, "the pin was refused")
earlier_saves(pinned, 3, 4, 5)
is_whole = restart(pinned, load, "f", 1)[:3] == (OK, 1, 0)

work, archive = Folder(), Folder()
for number in 1, 2, 3:
    earlier_saves(work, number)
    shutil.copytree(work.dir / f"f.sheaf/{number}", archive.dir / f"f.sheaf/{number}")
says_so = "may have been copied" in archive.sheaf("ls").stdout and "may have been copied" in work.sheaf("ls").stdout
for number in 2, 3:
    require(work.sheaf("unpin", "f", number).returncode == 0, "unpinning was refused")
for folder in work, archive:
    saves(folder, load, "f", 4, 5, 6)
found = kept(work, "f"), kept(archive, "f")
verdict(is_whole and says_so and found == ([5, 6], [1, 2, 3, 5, 6]),
        f"the pinned one is whole: {is_whole}; ls tells: {says_so}; the run and its archive have {found}")
