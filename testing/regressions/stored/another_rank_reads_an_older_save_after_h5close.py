#!/usr/bin/python3
"""Promise 90. One rank writes a whole save by itself, and leaves it to H5close, which commits nothing and gives no error. Another rank of
its job, which has read the file before, must not then take the older save for that one. A new save must end the refusal."""
from hdf5_endings import ROUTES, Run
from steps import Launch, hdf5_program, require, verdict

program = hdf5_program("hdf5_last_steps.c")
RANK = 'if [ "$OMPI_COMM_WORLD_RANK" = 0 ]; then exec "$@" apart $READER finalize; else exec "$@" apart $WRITER finalize; fi'
# What the writer does between the other rank's two reads, and what those must give.
# Both ranks take the step `again`, which is collective.
CASES = {"create a b close again": "1 1 2 2", "create a b shut again": "1 1", "create a b shut again apart create a close": "1 1 2 0"}


def reads(prefix, steps):
    saves = Run(program, prefix)
    saves.job(1, "create a b close finalize")
    command = ["sh", "-c", RANK, "sh", program, f"{prefix}{saves.name}", 2]
    settings = {"READER": "show close meet again apart meet show", "WRITER": f"meet {steps} meet", "SHEAF_PATHS": saves.dir}
    with Launch(saves.store, command, 2, cwd=saves.dir, **settings) as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().strip()


found = {(route, steps): reads(prefix, steps) for route, prefix in ROUTES.items() for steps in CASES}
wrong = {case: got for case, got in found.items() if got != CASES[case[1]]}
verdict(not wrong, f"the other rank read {wrong or 'no older save'}")
