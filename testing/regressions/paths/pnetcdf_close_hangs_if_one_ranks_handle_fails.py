#!/usr/bin/python3
"""Promises 49, 50 and 53: all ranks get the same result from a close. Under SHEAF_PATHS one rank of a PnetCDF job writes in independent mode.
Then either another job saves the file, or that write has failed at a limit on the file's size. ncmpi_close must end, with an error on both ranks.
In the controls nothing goes wrong, or the layer is not loaded."""
from rig import *

model = compiled(HERE / "pnetcdf_independent.c", "-lpnetcdf", cc="mpicc.openmpi")
require(pnetcdf_closes(model, "none") == pnetcdf_closes(model, "limit", sheaf=False) == ["ok", "ok"], "a control went wrong")
found = {trouble: pnetcdf_closes(model, trouble) for trouble in ["limit", "rival"]}
verdict(all(each == ["failed", "failed"] for each in found.values()), f"the closes gave {found}")
