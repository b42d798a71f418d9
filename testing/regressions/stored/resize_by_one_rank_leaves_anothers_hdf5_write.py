#!/usr/bin/python3
"""Row 89: an HDF5 write that has returned lies before what another rank then does. Rank 1 writes a cell. Rank 0 hears of it, and with an
MPI handle of its own cuts the file before the cell and grows it again. The cell must be zero, but has the value. CONTROL=1 has the ranks
meet in a barrier."""
import os

from steps import Folder, Launch, Plain, hdf5_program, require, verdict

program, found = hdf5_program("hdf5_own_handle.c"), []
for store, name in (Plain, "f.h5"), (Folder(), "sheaf:f.h5"):
    with Launch(store, [program, name, "resize alone" + " barrier" * bool(os.environ.get("CONTROL"))], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        found.append(job.out().strip())
require(found[0] == "0", f"without Sheaf the cell has {found[0]}")
verdict(found[1] == "0", f"the cell that was cut off has {found[1]}")
