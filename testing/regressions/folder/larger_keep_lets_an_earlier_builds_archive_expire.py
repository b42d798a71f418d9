#!/usr/bin/python3
"""Rows 240, 241 and 429. An archive has four checkpoints that an earlier build has saved, and `sheaf ls` calls them pinned. That pin is
worked out anew from a count, so it lapses when the count changes: if a job asks to keep more, if the operator pins or removes others by
hand, or if only two of a larger archive are from before the upgrade. Saves into the archive must delete none of them."""
import json
import os
import shutil

from trap import SCRATCH, Folder, MiB, fixture, require, run, saves, verdict, whole

earlier, load, is_control = fixture("BUILD_0_2") / "sheaf", whole(MiB), bool(os.environ.get("CONTROL"))
(SCRATCH / "input").write_text("some bytes")


def listed(folder):
    [file] = json.loads(folder.sheaf("ls", "f", "--json").stdout)["files"]
    return {checkpoint["number"]: checkpoint.get("pinned") for checkpoint in file["checkpoints"]}


def new_archive(upgrade_after=4):
    work, archive = Folder(), Folder()
    for number in 1, 2, 3, 4:
        if number <= upgrade_after:
            run(earlier, "import", SCRATCH / "input", "f", "--checkpoint", number, **work.env)
        else:
            saves(work, load, "f", number)
        shutil.copytree(work.dir / f"f.sheaf/{number}", archive.dir / f"f.sheaf/{number}")
    require(upgrade_after < 4 or all(listed(archive).values()), "the archive is not listed as pinned")
    return archive


def lost_to_saves(archive, **env):
    before = set(listed(archive))
    saves(archive, load, "f", *range(5, 11), **env)
    return sorted(before - set(listed(archive)))


lost = {"a job with SHEAF_KEEP=5": lost_to_saves(new_archive(), **{} if is_control else {"SHEAF_KEEP": "5"})}
archive = new_archive()
for number in () if is_control else (3, 4):
    require(archive.sheaf("pin", "f", number).returncode == 0, "the pin was refused")
lost["pinning 3 and 4 by hand"] = lost_to_saves(archive)
archive = new_archive()
for number in () if is_control else (1, 2):
    require(archive.sheaf("rm", "f", "--checkpoint", number).returncode == 0, "the removal was refused")
lost["removing 1 and 2"] = lost_to_saves(archive)
archive = new_archive()
for number in () if is_control else (1, 2):
    shutil.rmtree(archive.dir / f"f.sheaf/{number}")
lost["deleting 1 and 2 by hand"] = lost_to_saves(archive)
lost["an upgrade after 2"] = lost_to_saves(new_archive(4 if is_control else 2))
verdict(not any(lost.values()), f"of the archived checkpoints 1 to 4, these are deleted after {lost}")
