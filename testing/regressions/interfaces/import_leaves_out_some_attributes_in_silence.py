#!/usr/bin/python3
"""Row 290, and CONTRACT.md: every written value arrives, or the error names it. An attribute that the netCDF library passes over is now
named, unless it is called CLASS or starts with an underscore. Those are taken for the libraries' own, whoever has written them.
CONTROL=1 gives them other names."""
import os

from common import SCRATCH, python_with_sheaf, run
from kit import Folder, verdict

WRITER = """
import h5py, numpy, sys
with h5py.File(sys.argv[1], "w") as file:
    file["temperature"] = numpy.arange(4.0)
    file["temperature"].attrs[sys.argv[2]] = eval(sys.argv[3])
"""
wrong = []
for name, value in ("CLASS", "'prognostic'"), ("_is_spun_up", "True"), ("_FillValue", "numpy.longdouble(3)"):
    name = f"my{name}" if os.environ.get("CONTROL") else name
    run(*python_with_sheaf(), "-c", WRITER, SCRATCH / "in.h5", name, value)
    store = Folder()
    done = store.sheaf("import", SCRATCH / "in.h5", "f", "--format", "netcdf")
    if done.returncode == 0 and name not in store.sheaf("ls", "f", "--json").stdout + done.stdout + done.stderr:
        wrong.append(name)
verdict(not wrong, f"the import succeeds in silence without these attributes: {wrong}")
