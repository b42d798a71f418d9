#!/usr/bin/python3
"""Promises 102 and 106, for SHEAF_FILES. A list with spaces or semicolons stores the file, or MPI_Init names the item that it takes for
one name. A pattern for a name with a space still stores that file, and takes no other from its path."""
from steps import KIT, Folder, Launch, compiled, require, verdict

# The list, the file, whether it must be stored, and whether there must be a warning.
CASES = [
    ("*.nc *.rst", "ocean.rst", True, False),
    ("ice.rst;ocean.rst", "ocean.rst", True, False),
    ("ice.rst ocean.rst", "ocean.rst", False, True),
    ("ocean *.rst", "ocean 1.rst", True, True),
    ("ocean *.rst", "ice.rst", False, True),
    (r"*.nc, ocean\ *.rst", "ocean 1.rst", True, False),
]
program, wrong = compiled(KIT / "mpi_steps.c", cc="mpicc.openmpi"), []
for names, name, is_stored, warns in CASES:
    folder = Folder(SHEAF_FORMAT="segments")
    file = folder.dir / name
    with Launch(folder, [program, file, "open", "write:2:0:1000", "close"], 2, SHEAF_FILES=names) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        warnings = job.err().count("in SHEAF_FILES for one name with spaces")
    found = folder.sheaf("export", name, folder.dir / "exported").returncode == 0, 2 in file.read_bytes(), warnings
    if found != (is_stored, not is_stored, int(warns)):
        wrong.append(f"with {names!r}, {name} has (stored, at its path, warnings) = {found}")
verdict(not wrong, "; ".join(wrong) or "each list was followed, or named")
