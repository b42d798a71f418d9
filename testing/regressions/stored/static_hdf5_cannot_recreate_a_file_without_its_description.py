#!/usr/bin/python3
"""Row 40: a lost file costs only the checkpoints that hold it. The newest checkpoint of an HDF5 file loses its description. H5Fcreate
must make the file anew, also if HDF5 is linked statically, as h5pcc does by default. With CONTROL=1 it is a shared library."""
import os

from steps import Folder, Launch, hdf5_program, require, verdict

program, folder = hdf5_program("hdf5_file.c", linking="shared" if os.environ.get("CONTROL") == "1" else "static"), Folder()


def create(ranks):
    with Launch(folder, [program, "create", "sheaf:f"], ranks) as job:
        return "hangs" if not job.ends(45) else "fails" if job.process.returncode else "succeeds"


require(create(2) == create(2) == "succeeds", "the first files were not made")
(folder.dir / "f.sheaf/2/description").unlink()
one, two = create(1), create(2)
verdict(one == two == "succeeds", f"the next create {one} on one rank, and {two} on two")
