#!/usr/bin/python3
"""Bad input gets an error. The input of sheaf import is mistyped, in a directory that has an ordinary file with the name of the stored one.
The command must fail, and store nothing."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *


def mistype(folder, where):
    before = folder.sheaf("ls").stdout.count("\n")
    done = attempt("env", "-C", where, RELEASE / "sheaf", "import", "oceen.bin", "ocean", **folder.env)
    return done.returncode != 0 and folder.sheaf("ls").stdout.count("\n") == before


stored, fresh = Folder(), Folder()
for directory in SCRATCH, fresh.dir:
    (directory / "ocean").write_text("older bytes")
require(stored.sheaf("import", SCRATCH / "ocean", "ocean").returncode == 0, "a right import fails")
refused = {"beside an export": mistype(stored, SCRATCH), "in the folder": mistype(fresh, fresh.dir)}
verdict(all(refused.values()), f"whether the import was refused: {refused}")
