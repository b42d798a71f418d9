#!/usr/bin/python3
"""Row 290. A netCDF-4 variable may be shorter than an unlimited dimension that is not its slowest. Its cells must keep their places,
and the rest must have the fill value. `ncgen` pads such a variable, so the library itself writes this file."""
import ctypes.util
import itertools
import math
import struct
import sys
from ctypes import byref, c_int, c_size_t
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Folder, require, verdict

NETCDF4, INT, FILL = 0x1000, 4, -2147483647
LENGTHS = {"t": 3, "u": 4, "x": 2}
# Each variable's dimensions, and how much of it is written. They are in the order of their names.
VARIABLES = {"full": ("tu", (3, 4)), "last": ("xt", (2, 2)), "middle": ("tux", (2, 3, 2)), "none": ("xu", (0, 0)), "part": ("tu", (2, 2))}

library = ctypes.CDLL(ctypes.util.find_library("netcdf") or ctypes.util.find_library("netcdf_mpi"))


def call(name, *arguments):
    require(getattr(library, name)(*arguments) == 0, f"{name} has failed")


def made(name, *arguments):
    number = c_int()
    call(name, *arguments, byref(number))
    return number.value


def listed(kind, numbers):
    return (kind * len(numbers))(*numbers)


file = made("nc_create", bytes(SCRATCH / "in.nc"), NETCDF4)
ids = {name: made("nc_def_dim", file, name.encode(), c_size_t(length if name == "x" else 0)) for name, length in LENGTHS.items()}
wanted = []
for name, (axes, count) in VARIABLES.items():
    variable = made("nc_def_var", file, name.encode(), INT, len(axes), listed(c_int, [ids[axis] for axis in axes]))
    cells = range(1, math.prod(count) + 1)
    call("nc_put_vara_int", file, variable, listed(c_size_t, [0] * len(axes)), listed(c_size_t, count), listed(c_int, cells))
    written = dict(zip(itertools.product(*map(range, count)), cells, strict=True))
    wanted += [written.get(cell, FILL) for cell in itertools.product(*(range(LENGTHS[axis]) for axis in axes))]
call("nc_close", file)

store = Folder()
for words in ("import", SCRATCH / "in.nc", "f", "--format", "netcdf"), ("export", "f", SCRATCH / "out"):
    done = store.sheaf(*words)
    require(done.returncode == 0, done.stderr)
found = [cell for (cell,) in struct.iter_unpack("i", (SCRATCH / "out").read_bytes())]
wrong = sum(cell != right for cell, right in zip(found, wanted, strict=True))
verdict(not wrong, f"{wrong} of {len(wanted)} cells are wrong")
