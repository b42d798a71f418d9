#!/usr/bin/python3
"""Row 250. A model reads its HDF5 restart through an open for writing, closes it, and dies. HDF5 has written only its superblock,
and has left that as it was. So the file is one whole save, and the next job must read it."""
from hdf5_endings import Run
from steps import hdf5_program, verdict

found = {}
for route, prefix in ("stored", "sheaf:"), ("ordinary", ""):
    saves = Run(hdf5_program("hdf5_last_steps.c"), prefix)
    saves.job(1, "create a b close finalize")
    saves.job(1, "open close finalize exit2")
    restart = saves.job(0, "show finalize")
    found[route] = "refused" if "may mix two saves" in restart.err() else restart.out().strip()
verdict(set(found.values()) == {"1 1"}, f"the restart: {found}")
