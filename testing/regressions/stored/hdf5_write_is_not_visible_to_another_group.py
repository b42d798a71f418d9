#!/usr/bin/python3
"""Promise 89. Two ranks write an HDF5 file, and a third opens it by itself, before or after their first write. Each side must see the
other's writes without a flush. The control does without Sheaf."""
from hdf5_opens import judge

judge("first write together", "late write alone", "late write together", "second read together", "late read alone",
      source="hdf5_two_groups.c")
