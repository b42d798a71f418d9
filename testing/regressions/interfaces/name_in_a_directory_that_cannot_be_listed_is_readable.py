#!/usr/bin/python3
"""Row 79: a folder's permissions alone say who reads. DIR/run has mode 711, so others cannot learn the names in it, and can read only a
file whose name they are told. A job saves a file there, and leaves. Another user must not find its name in DIR/.sheaf. With CONTROL=1 the
mode is 700."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import OWNER, SIZE, STRANGER, as_user, attempt, directory, require, run, small_load  # noqa: E402
from kit import Folder, Job, OK, RELEASE, image, new_name, verdict  # noqa: E402

os.umask(0o022)
folder, owner, stranger = Folder(directory("store", OWNER, 0o755)), as_user(OWNER), as_user(STRANGER)
run(*owner, "mkdir", "-m", "700" if os.environ.get("CONTROL") == "1" else "711", folder.dir / "run")
with Job(folder, wrap=lambda rank: owner) as job:
    require(job.save(small_load(), f"run/{new_name(16)}", 1).status == OK, "the save failed")
    job.leave()
require(attempt(*stranger, "ls", folder.dir / "run").returncode != 0, "he can list the directory")
names = attempt(*stranger, "grep", "-rhaos", "run/[0-9a-f]*", folder.dir / ".sheaf").stdout.split()
copy = directory("his", STRANGER, 0o700) / "copy"
for name in names:
    attempt(*stranger, RELEASE / "sheaf", "export", name, copy, **folder.env)
has_bytes = copy.exists() and copy.read_bytes() == image(SIZE, 1)
verdict(not names, f"he reads the names {names}, and by those {'exports the checkpoint' if has_bytes else 'gets no bytes'}")
