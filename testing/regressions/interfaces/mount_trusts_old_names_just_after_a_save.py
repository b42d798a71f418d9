#!/usr/bin/python3
"""Rows 76 and 157: an open under the mount gets the file's newest checkpoint, also right after a save. For a second the mount trusts its
old list of names. So a new file `a`, beside `a/b`, is still a directory. And a new file `c%2Fd` gives the bytes of `c/d`, which had been
shown there. It shows only if the save takes under a second. CONTROL=1 waits 2 s."""
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Folder, eventually, require, require_root, verdict  # noqa: E402

require_root("mount without fusermount3")
folder, place, found = Folder(), SCRATCH / "mounted", {}
place.mkdir()


def save(name):
    (SCRATCH / "in").write_text(name)
    done = folder.sheaf("import", SCRATCH / "in", name)
    require(done.returncode == 0, done.stderr)


for name in "a/b", "c", "c/d":
    save(name)
mount = subprocess.Popen([RELEASE / "sheaf", "mount", place], env=os.environ | folder.env,
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    require(eventually(place.is_mount, 30), "it did not mount")
    for name in "c%2Fd", "a":
        os.listdir(place)
        save(name)
        time.sleep(2 if os.environ.get("CONTROL") else 0)
        try:
            found[name] = (place / name).read_text()
        except OSError as error:
            found[name] = error.strerror
finally:
    mount.terminate()
    mount.wait()
verdict(all(name == text for name, text in found.items()), f"files that hold their own names read as {found}")
