#!/usr/bin/python3
"""Promise 90, with no earlier version: an unfinished HDF5 file is not committed, and is saved as FILE.incomplete. So are the bytes of
one that HDF5 never closes. A file that the program writes by itself is committed by its exit handler, whatever HDF5 is linked into it."""
from hdf5_endings import Cluster, Folder, Run, exported, hdf5_program, verdict

program = hdf5_program("hdf5_last_steps.c", linking="static")
flat = Folder()
flat.env = flat.env | {"SHEAF_FORMAT": "flat"}
found = {}
with Cluster(servers=3, aggregators=0) as cluster:
    for where, store in {"segments": Folder(), "flat": flat, "servers": cluster}.items():
        first = Run(program, "sheaf:", store).left_by("create a finalize", is_in_doubt=False)
        Run(program, "sheaf:", store, "open").job(int.from_bytes(b"vvvv"), "create a finalize", EARLY=1)
        Run(program, "sheaf:", store, "own").job(0, "raw later exit2 unraw finalize")
        # In a program that has HDF5 linked in, the open may have been HDF5's, so the error exit has put the file in doubt.
        in_doubt = exported(store, "own.raw")
        store.sheaf("accept", "own.raw")
        is_kept = "v*1600000" in (exported(store, "open.incomplete") or "")
        found[where] = first, exported(store, "open"), is_kept, in_doubt, exported(store, "own.raw")
verdict(all(it == (("", "2 0"), None, True, None, "r*16") for it in found.values()), f"{found}")
