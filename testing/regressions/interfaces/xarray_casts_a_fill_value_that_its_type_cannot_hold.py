#!/usr/bin/python3
"""Row 126: xarray gives the saved cells, and decodes the CF attributes. The engine casts `_FillValue` and `missing_value` to the array's
type. A usual 1e20 becomes infinite in float16, so infinite cells are masked as missing. With a text such as "none", the whole dataset
cannot be opened. xarray's own decoding has neither fault. CONTROL=1 gives both the value -999."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import python_with_sheaf
from kit import Folder, run, verdict

PROGRAM = """
import os, numpy, sheaf, xarray

for kind, key, value in ("f2", "_FillValue", 1e20), ("f4", "missing_value", "none"):
    attrs = {key: -999.0 if os.environ.get("CONTROL") else value}
    sheaf.save(kind, 1, {"t": sheaf.Whole(numpy.array([1, numpy.inf], kind), ("x",), attrs)})
    try:
        print(xarray.open_dataset(kind, engine="sheaf").t.values.tolist())
    except ValueError as error:
        print(error)
"""
found = run(*python_with_sheaf(), "-c", PROGRAM, **Folder().env).splitlines()
verdict(found == ["[1.0, inf]"] * 2, f"the cells [1.0, inf] give {found}")
