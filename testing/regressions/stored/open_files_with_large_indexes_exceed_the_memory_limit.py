#!/usr/bin/python3
"""Promises 18 and 62: the library takes at most 128 MB a node and 4 MB a rank, however many files are open. Eight ranks open 100 stored
files that were written in 640,000 independent pieces, and read 1 KB of each. What plain MPI takes for as many open files is subtracted."""
from steps import HERE, Folder, Launch, Plain, compiled, require, run, verdict

RANKS, FILES = 8, 100
LIMIT = 128 + 4 * RANKS
program = compiled(HERE / "open_files.c", cc="mpicc.openmpi")


def growth(store, *words):
    with Launch(store, [program, *words], RANKS) as job:
        require(job.ends(400) and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    return int(job.out().split()[-1]) // 10**6


store = Folder()
plain = Folder().dir
growth(store, "scatter", "sheaf:f0", 1)
for number in range(FILES):
    run("cp", "-al", store.dir / "f00.sheaf", store.dir / f"f{number}.sheaf")
    (plain / f"f{number}").write_bytes(bytes(100))
found = growth(store, "read", "sheaf:f", FILES) - growth(Plain, "read", plain / "f", FILES)
verdict(found <= LIMIT, f"the library took {found} MB of {LIMIT}")
