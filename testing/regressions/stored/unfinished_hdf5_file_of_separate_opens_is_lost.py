#!/usr/bin/python3
"""Promise 90. Each rank opens an HDF5 file by itself, writes its half of a dataset, and ends without a close. The previous checkpoint must
stay, and FILE.incomplete must have both halves, whether or not HDF5 closes the file in MPI_Finalize."""
from hdf5_endings import Cluster, Folder, Run, hdf5_program, verdict

program = hdf5_program("hdf5_last_steps.c")
found = {}
with Cluster(servers=3, aggregators=0) as cluster:
    for where, store in {"folder": Folder(), "servers": cluster}.items():
        for name, env in {"closed": {}, "open": {"EARLY": 1}}.items():
            jobs = Run(program, "sheaf:", store, name)
            jobs.job(int.from_bytes(b"oooo"), "create a close finalize")
            jobs.job(int.from_bytes(b"nnnn"), "apart open a meet finalize", **env)
            found[where, name] = b"o" * 1600000 in jobs.stored_bytes(), b"n" * 1600000 in jobs.stored_bytes(".incomplete")
verdict(all(map(all, found.values())), f"whether the checkpoint is the old one, and the new bytes are in sight: {found}")
