#!/usr/bin/python3
"""Row 255. A model writes a whole HDF5 save, leaves the close to HDF5, and exits with 0. The restart must be refused and
name the unfinished file, also if there is no older one, until the file has been saved anew."""
from hdf5_endings import Run
from steps import Cluster, hdf5_program, require, verdict

program, found = hdf5_program("hdf5_last_steps.c"), {}
with Cluster(servers=4, aggregators=1) as cluster:
    for route, prefix, store in ("folder", "sheaf:", None), ("servers", "sheaf:", cluster), ("ordinary", "", None):
        saves = Run(program, prefix, store)
        for value in 1, 3:
            require(saves.job(value, "create a b finalize").process.returncode == 0, "the job did not end well")
            restart = saves.job(0, "show finalize")
            is_refused = "has ended well without" in restart.err() and "incomplete" in restart.err()
            is_refused &= restart.out().strip() != f"{value - 1} {value - 1}"
            saves.job(value + 1, "create a b close finalize")
            found[route, value] = is_refused, saves.job(0, "show finalize").out().strip()
verdict(all(it == (True, f"{value + 1} {value + 1}") for (_, value), it in found.items()),
        f"whether the restart is refused, and what it reads after the next save: {found}")
