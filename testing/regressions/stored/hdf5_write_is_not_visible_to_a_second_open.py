#!/usr/bin/python3
"""Promise 89. Ranks that write an HDF5 file also open it for reading, and must see each write there.
The controls do without Sheaf."""
from hdf5_opens import judge

judge("all all bcast", "all apart bcast")
