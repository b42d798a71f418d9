#!/usr/bin/python3
"""Promise 87: two runs never mix. `srun -n 3` runs within one rank of another launcher. Its tasks have the variables
of both, and are children of a daemon that has neither's. A shell plays that daemon. They must be refused."""
import os
import subprocess

from restarting import MODEL, answers, check, conclude
from kit import INVALID, MPIEXEC, NOT_COMMITTED, RELEASE, Folder

OUTER = ["SHEAF_LAUNCH=x SHEAF_JOB=j SHEAF_RANK=0 SHEAF_SIZE=2",
         "PMIX_NAMESPACE=9 PMIX_RANK=0 OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_SIZE=2",
         "MPI_LOCALNRANKS=2 PMI_FD=6 PMI_RANK=0 PMI_SIZE=2"]


def srun(tasks, *words):
    """The (status, size) of each process of the model."""
    env = os.environ | Folder(SHEAF_LATENESS="10").env
    step = ["SLURM_JOB_ID=7", "SLURM_STEP_ID=0", f"SLURM_NTASKS={tasks}"]
    daemon = ["slurmstepd: [7.0]", "-c", '"$@"; exit', "sh", "env", *step]
    started = [subprocess.Popen([*daemon, f"SLURM_PROCID={task}", *words, MODEL, "f"], executable="sh", env=env, stdout=subprocess.PIPE,
                                text=True) for task in range(tasks)]
    return [(answer.status, answer.size) for task in started for answer in answers(task.communicate()[0])]


for outer in OUTER:
    check(outer, srun(3, *outer.split()), [(INVALID, 0)] * 3)
for inner in [RELEASE / "sheaf", "run"], [*MPIEXEC["mpich"], "-launcher", "fork", "-rmk", "user"]:
    check(f"{inner[0]} within srun", srun(1, *inner, "-n", "2"), [(NOT_COMMITTED, 2)] * 2)
conclude()
