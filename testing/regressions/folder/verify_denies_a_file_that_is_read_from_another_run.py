#!/usr/bin/python3
"""Rows 73 and 13: `verify` passes what is whole, and "no checkpoint" is true.

With SHEAF_FROM set, `sheaf ls FILE`, `sheaf export` and a restart find the other run's checkpoint. `sheaf verify FILE` says that the file
has none. It holds if it checks that one, or names SHEAF_FROM. With CONTROL=1 the checkpoint is in the folder itself.
"""

import os

from trap import Folder, MiB, require, saves, verdict, whole

first = Folder()
saves(first, whole(MiB), "ocean", 70)
folder = first if os.environ.get("CONTROL") else Folder(SHEAF_FROM=str(first.dir))
require(folder.sheaf("ls", "ocean").returncode == 0, "`sheaf ls` does not find the file")
verified = folder.sheaf("verify", "ocean")
holds = verified.returncode == 0 or "SHEAF_FROM" in verified.stderr
verdict(holds, f"`sheaf ls ocean` lists 70, and `sheaf verify ocean` says {verified.stderr.strip() or 'intact'!r}")
