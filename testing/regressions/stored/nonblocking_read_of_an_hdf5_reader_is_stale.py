#!/usr/bin/python3
"""Row 89: an HDF5 write that has returned is visible to all ranks of its job. MPI_File_iread_at_all, on the MPI handle of a file that HDF5
has open for reading, gives the old value. CONTROL=1 makes the same read with MPI_File_read_at_all."""
import os

from steps import Folder, Launch, Plain, hdf5_program, require, verdict

program, found = hdf5_program("hdf5_own_handle.c"), []
for store, name in (Plain, "f.h5"), (Folder(), "sheaf:f.h5"):
    with Launch(store, [program, name, "read" if os.environ.get("CONTROL") else "iread"], 2) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        found.append(job.out().strip())
require(found[0] == "2", f"without Sheaf the read gives {found[0]}")
verdict(found[1] == "2", f"after a write of 2 the read gave {found[1]}")
