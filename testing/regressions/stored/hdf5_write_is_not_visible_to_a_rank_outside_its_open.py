#!/usr/bin/python3
"""Promise 89. Each rank opens an HDF5 file by itself. One writes, and tells another by a message that is no barrier.
That must see the write. The control does without Sheaf."""
from hdf5_opens import judge

judge("apart same bcast")
