#!/usr/bin/python3
"""Promises 18 and 62: the library takes at most 128 MB a node and 4 MB a rank, "however many files are open". Eight ranks open 400
stored files of 6 MB, and read 1 KB of each. What plain MPI takes for as many open files is subtracted. The control closes each file."""
import resource
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/stored")
from steps import *

RANKS, FILES = 8, 400
LIMIT = 128 + 4 * RANKS
program = compiled(Path(__file__).resolve().parent / "open_files.c", cc="mpicc.openmpi")
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
require(most >= 16384, "too few descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def growth(store, *words):
    with Launch(store, [program, *words], RANKS) as job:
        require(job.ends(400) and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
    return int(job.out().split()[-1]) // 10**6


store, plain = Folder(), Folder().dir
growth(store, "write", "sheaf:f0", 1)
for number in range(FILES):
    run("cp", "-al", store.dir / "f00.sheaf", store.dir / f"f{number}.sheaf")
    (plain / f"f{number}").write_bytes(bytes(100))
own = growth(Plain, "read", plain / "f", FILES)
control = growth(store, "read", "sheaf:f", 40, "close")
require(control <= LIMIT, f"the control took {control} MB")
found = growth(store, "read", "sheaf:f", FILES) - own
verdict(found <= LIMIT, f"the library took {found} MB of {LIMIT} (and MPI {own} more); closing each file, {control} MB")
