#!/usr/bin/python3
"""Rows 37 and 86, and docs/settings.md: a restart that has been put in place by hand is never NOT_COMMITTED.

If NEW does not exist yet, `cp -r RUN/ocean.sheaf NEW/` succeeds, and makes NEW/70. A restart must find that or be refused.
With CONTROL=1 NEW exists, so the copy is NEW/ocean.sheaf/70.
"""
import os

from restarting import model
from kit import INVALID, OK, SCRATCH, Folder, require, run, verdict

first, new = Folder(), SCRATCH / "new"
require(model(first, "ocean", 70).status == OK, "the first run did not save")
if os.environ.get("CONTROL"):
    new.mkdir()
run("cp", "-r", first.dir / "ocean.sheaf", f"{new}/")
restart = model(Folder(new), "ocean")
verdict(restart.status == INVALID or restart[:2] == (OK, 70), f"a restart from the copy gets status {restart.status}: {restart.message}")
