#!/usr/bin/python3
"""Promise 90. Each rank opens an HDF5 file by itself, and writes its half of a dataset. Rank 0 ends without a close. Only when it has
saved FILE.incomplete does rank 1 write its half of a second dataset, and close the file or end too. The previous checkpoint must stay,
FILE.incomplete must have all that both wrote, and no draft may be left."""
from hdf5_endings import Cluster, Folder, Launch, Run, eventually, hdf5_program, require, verdict

program = hdf5_program("hdf5_last_steps.c")
HALF = 800000
found = {}
with Cluster(servers=3, aggregators=0) as cluster:
    for where, store in {"folder": Folder(), "servers": cluster}.items():
        for name, ending in {"closed": "close finalize", "open": "finalize"}.items():
            jobs = Run(program, "sheaf:", store, name)
            jobs.job(int.from_bytes(b"oooo"), "create a b close finalize")
            steps = f"apart open a meet first-ends wait b {ending}".split()
            with Launch(store, [program, f"sheaf:{name}", int.from_bytes(b"nnnn"), *steps], 2, cwd=jobs.dir) as job:
                require(eventually(lambda: "What was written is in" in job.err(), 100), f"rank 0 did not end: {job.err()[-300:]}")
                (jobs.dir / "go").touch()
                require(job.ends(), f"the job did not end: {job.err()[-300:]}")
                said = job.err()
            # HDF5 repeats the reason for a close that has failed.
            notices = [line for line in said.splitlines() if line.startswith("sheaf:") and "What was written is in" in line]
            is_reported = len(notices) == 2 and ("H5Fclose has failed" in said) == (name == "closed")
            is_old = jobs.stored_bytes().count(b"o" * HALF) == 4
            has_all = jobs.stored_bytes(".incomplete").count(b"n" * HALF) == 3
            has_no_draft = where == "servers" or not list(store.dir.glob(".sheaf/drafts/[0-9a-f]*"))
            found[where, name] = is_old, has_all, is_reported, has_no_draft
verdict(all(map(all, found.values())),
        f"whether the checkpoint is the old one, all new bytes are in sight, both ranks say so, and no draft is left: {found}")
