#!/usr/bin/python3
"""Promise 89. Ranks that write an HDF5 file also open it for reading, and must see each write there. So must ranks that each open it
for writing by themselves, after a barrier. The controls do without Sheaf."""
from hdf5_opens import judge

judge("all all bcast", "all apart bcast", "apart same barrier", "apart apart barrier")
