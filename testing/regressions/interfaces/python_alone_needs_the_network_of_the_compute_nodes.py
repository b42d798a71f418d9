#!/usr/bin/python3
"""Row 127: every interface works in a folder. A profile sets SHEAF_INTERFACE for the compute nodes, and a script runs on a login node,
which lacks that network. sheaf.save and sheaf.load need none. With CONTROL=1 the variable is not set."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf, run  # noqa: E402
from kit import Folder, verdict  # noqa: E402

PROGRAM = """
import numpy, sheaf

try:
    sheaf.save("ocean", 1, {"t": numpy.arange(3)})
    sheaf.load("ocean")
except sheaf.Invalid as error:
    print(error)
"""
profile = {} if os.environ.get("CONTROL") else {"SHEAF_INTERFACE": "absent0"}
error = run(*python_with_sheaf(), "-c", PROGRAM, **Folder().env | profile).strip()
verdict(not error, error or "the script saves and loads")
