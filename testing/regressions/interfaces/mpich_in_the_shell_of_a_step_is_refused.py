#!/usr/bin/python3
"""Promise 87: MPI's launcher comes before Slurm. In the shell of `srun -N 2 -n 8 --pty bash`, MPICH's `mpiexec` starts four ranks
on two nodes, with no container. It hands the shell's variables to the ranks, but not to their proxies. The ranks must be one job.
With CONTROL=1 the step has one task."""
import os

from restarting import MODEL, answers
from kit import MPIEXEC, NOT_COMMITTED, SCRATCH, Folder, attempt, require, verdict

TASKS, NODES = ("1", "1") if os.environ.get("CONTROL") == "1" else ("8", "2")
STEP = {"SLURM_JOB_ID": "7", "SLURM_STEP_ID": "0", "SLURM_PROCID": "0", "SLURM_NTASKS": TASKS, "SLURM_STEP_NUM_TASKS": TASKS,
        "SLURM_STEP_NUM_NODES": NODES}

# As with the real one, the command gets none of the caller's variables.
ssh = SCRATCH / "ssh"
ssh.write_text('#!/bin/bash\nwhile [[ $1 == -* ]]; do shift; done\nshift\nexec env -i PATH="$PATH" sh -c "$*"\n')
ssh.chmod(0o755)
nodes = ["-launcher", "ssh", "-launcher-exec", ssh, "-localhost", "127.0.0.1", "-hosts", "127.0.0.2,127.0.0.3"]
done = attempt(*MPIEXEC["mpich"], *nodes, "-n", 4, MODEL, "f", **Folder(SHEAF_LATENESS="60").env | STEP)
joined = {(answer.status, answer.size) for answer in answers(done.stdout)}
require(joined, f"no rank has answered: {done.stderr[-300:]}")
verdict(joined == {(NOT_COMMITTED, 4)}, f"the ranks' (status, size) are {joined}")
