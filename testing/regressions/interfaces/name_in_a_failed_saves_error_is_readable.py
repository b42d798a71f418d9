#!/usr/bin/python3
"""Permissions say who may read. A job's save of private/sea has failed, and the job still runs. A user who cannot enter DIR/private looks
through DIR/.sheaf. He must not find the file's name."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *


os.umask(0o022)
stranger, folder = as_user(STRANGER), Folder()
(folder.dir / "private").mkdir(0o700)
with Job(folder) as job:
    require(job.save(small_load(), "private/sea", 2).status == OK, "the first save failed")
    require(job.save(small_load(), "private/sea", 1).status != OK, "a save under an older number succeeded")
    found = attempt(*stranger, "grep", "-rl", "private/sea", folder.dir / ".sheaf").stdout.split()
verdict(not found, f"he reads the name in {found}")
