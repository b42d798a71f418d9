#!/usr/bin/python3
"""Promise 89. Each rank opens an HDF5 file by itself. One writes, and tells another without a flush.
That must see the write. The control does without Sheaf."""
from hdf5_opens import judge

judge("apart same bcast", "apart same barrier", "apart apart barrier")
