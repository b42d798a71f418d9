#!/usr/bin/python3
"""Promises 102 and 106, for SHEAF_FILES. A list with spaces, semicolons or a slash stores the file, or else the open fails, names the
item and its fault, and makes no file. A pattern with a backslash before its space stores that file, and takes no other from its path."""
from steps import KIT, Folder, Launch, compiled, require, verdict

# The list, the file, and what must become of it.
CASES = [
    ("*.nc *.rst", "ocean.rst", "stored"),
    ("ice.rst;ocean.rst", "ocean.rst", "stored"),
    (r"*.nc, ocean\ *.rst", "ocean 1.rst", "stored"),
    (r"*.nc, ocean\ *.rst", "ice.rst", "at its path"),
    ("ice.rst ocean.rst", "ocean.rst", "'ice.rst ocean.rst' in SHEAF_FILES has a space"),
    ("ocean *.rst", "ocean 1.rst", "'ocean *.rst' in SHEAF_FILES has a space"),
    ("*.nc:ocean *.rst", "ice.rst", "'ocean *.rst' in SHEAF_FILES has a space"),
    ("*.nc:run/*.rst", "ocean.rst", "'run/*.rst' in SHEAF_FILES has a slash"),
]
program, wrong = compiled(KIT / "mpi_steps.c", cc="mpicc.openmpi"), []
for names, name, due in CASES:
    folder = Folder(SHEAF_FORMAT="segments")
    file = folder.dir / name
    with Launch(folder, [program, file, "open", "write:2:0:1000", "close"], 2, SHEAF_FILES=names) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    is_stored = folder.sheaf("export", name, folder.dir / "exported").returncode == 0
    is_at_path = file.exists() and 2 in file.read_bytes()
    is_refused = job.out().count("open=") == 2 and "open=0" not in job.out() and job.err().count(due) == 1
    if (is_stored, is_at_path, is_refused) != (due == "stored", due == "at its path", "SHEAF_FILES" in due):
        wrong.append(f"with {names!r}, {name} has (stored, at its path, refused) = {is_stored, is_at_path, is_refused}")
verdict(not wrong, "; ".join(wrong) or "each list was followed, or refused")
