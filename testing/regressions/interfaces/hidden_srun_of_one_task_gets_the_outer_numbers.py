#!/usr/bin/python3
"""Promise 87: two runs never mix. Each of two ranks of a launcher runs `srun -n 1`, whose task is in a container.
It has the variables of both, and no ancestor shows the order. The tasks of the two steps must be a job each, or be refused.
In the control each step has two tasks. The launchers are played by their variables."""

import os
import subprocess

from restarting import MODEL, answers
from kit import INVALID, NOT_COMMITTED, Folder, require, verdict

OUTER = {
    "sheaf run": "SHEAF_LAUNCH=x SHEAF_JOB=j SHEAF_RANK={rank} SHEAF_SIZE=2",
    "Open MPI": "PMIX_NAMESPACE=9 PMIX_RANK={rank} OMPI_COMM_WORLD_RANK={rank} OMPI_COMM_WORLD_SIZE=2",
}
STEP = "SLURM_JOB_ID=7 SLURM_STEP_ID={rank} SLURM_PROCID=0 SLURM_NTASKS={tasks} SLURM_STEP_NUM_NODES=1"
REFUSED, ALONE = [(INVALID, 0)] * 2, [(NOT_COMMITTED, 1)] * 2


def joined(outer, tasks):
    """The (status, size) of each step's first task."""
    env = os.environ | Folder(SHEAF_LATENESS="60").env
    commands = [["env", *f"{outer} {STEP}".format(rank=rank, tasks=tasks).split(), MODEL, "f"] for rank in range(2)]
    started = [subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) for command in commands]
    return [(answer.status, answer.size) for task in started for answer in answers(task.communicate()[0])]


require(all(joined(outer, 2) == REFUSED for outer in OUTER.values()), "the control went wrong")
found = {launcher: joined(outer, 1) for launcher, outer in OUTER.items()}
sizes = {launcher: [size for _, size in tasks] for launcher, tasks in found.items()}
verdict(all(tasks in (REFUSED, ALONE) for tasks in found.values()), f"the steps of one task are in jobs of the sizes {sizes}")
