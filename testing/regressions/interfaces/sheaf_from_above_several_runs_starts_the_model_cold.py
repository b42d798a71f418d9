#!/usr/bin/python3
"""Rows 13 and 86, and docs/settings.md: a SHEAF_FROM that is a folder above the run's gives INVALID, so that no model starts from nothing.

The folder above has two runs that save different files, or one run whose .sheaf has been deleted, as row 38 allows.
With CONTROL=1 each run is alone in the folder above it, and keeps its .sheaf.
"""
import os
import shutil

from restarting import check, conclude, model
from kit import INVALID, OK, Folder, require

CONTROL = bool(os.environ.get("CONTROL"))


def run_in(archive, file):
    run = Folder(archive.dir / f"{file}-run")
    require(model(run, file, 60).status == OK, "the first run did not save")
    return run


def check_start(case, archive, file):
    check(f"a start of {file} from above {case}", model(Folder(SHEAF_FROM=str(archive.dir)), file).status, INVALID)


shared = Folder()
archives = {file: Folder() if CONTROL else shared for file in ("ice", "ocean")}
for file, archive in archives.items():
    run_in(archive, file)
for file, archive in archives.items():
    check_start("two runs", archive, file)

archive = Folder()
tidied = run_in(archive, "ocean")
if not CONTROL:
    shutil.rmtree(tidied.dir / ".sheaf")
check_start("a run without .sheaf", archive, "ocean")
conclude()
