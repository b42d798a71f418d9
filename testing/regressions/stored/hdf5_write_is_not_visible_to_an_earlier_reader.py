#!/usr/bin/python3
"""Promise 89. One rank opens an HDF5 file for reading, and only then do others open it for writing. It must see their writes.
The control does without Sheaf."""
from hdf5_opens import judge

judge("first read alone", source="hdf5_two_groups.c")
