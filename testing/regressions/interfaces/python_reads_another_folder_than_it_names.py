#!/usr/bin/python3
"""Rows 13 and 69: a status is true, and a reader gives its own checkpoint. A run has started from a spin-up, so its job script has
SHEAF_FROM. Its analysis compares it with a control run, by `sheaf.load(name, cluster=control)`. The control has no such file, and the call
gives the spin-up's cells as the control's. So do `sheaf.open` and xarray. `sheaf diff --other` says that there is none. CONTROL=1 leaves
SHEAF_FROM unset."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf
from kit import Folder, run, verdict

SAVE = "import sys, numpy, sheaf; sheaf.save('ocean', 5, {'t': numpy.full(3, float(sys.argv[1]))})"
LOOK = """
import sys, sheaf
try:
    print(sheaf.load("ocean", cluster=sys.argv[1])["t"])
except sheaf.NotCommitted:
    print("nothing")
"""
python, spin_up, own, control = python_with_sheaf(), Folder(), Folder(), Folder()
run(*python, "-c", SAVE, 1, **spin_up.env)
run(*python, "-c", SAVE, 2, **own.env)
found = run(*python, "-c", LOOK, control.dir, **own.env, **{} if os.environ.get("CONTROL") else {"SHEAF_FROM": str(spin_up.dir)}).strip()
verdict(found == "nothing", f"the empty control folder gives {found}, where the spin-up has ones")
