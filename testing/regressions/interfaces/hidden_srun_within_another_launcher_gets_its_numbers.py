#!/usr/bin/python3
"""Promise 87: two runs never mix. Each of two ranks of a launcher runs `srun -n 2`, whose tasks are in containers.
They have the variables of both, and no ancestor shows the order. The first tasks of the two steps must not become one job.
The ranks of an `mpiexec` that has started its daemons in a step must. So must those of one that runs in a step's first task."""
import os
import subprocess

from restarting import MODEL, answers, check, conclude
from kit import INVALID, NOT_COMMITTED, Folder

SHEAF_RUN = "SHEAF_LAUNCH=x SHEAF_JOB=j SHEAF_RANK={0} SHEAF_SIZE=2"
OPEN_MPI = "PMIX_NAMESPACE=9 PMIX_RANK={0} OMPI_COMM_WORLD_RANK={0} OMPI_COMM_WORLD_SIZE=2"
MPICH = "SHEAF_LAUNCH=x MPI_LOCALNRANKS=2 PMI_FD=6 PMI_RANK={0} PMI_SIZE=2"
OWN_STEP = "SLURM_JOB_ID=7 SLURM_STEP_ID={0} SLURM_PROCID=0 SLURM_NTASKS=2 SLURM_STEP_NUM_NODES=1"
DAEMONS = "SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_PROCID={0} SLURM_NTASKS=2 SLURM_STEP_NUM_NODES=2"


def joined(*variables: str) -> list[tuple[int, int]]:
    """The (status, size) of two processes with these variables."""
    env = os.environ | Folder(SHEAF_LATENESS="60").env
    started = [subprocess.Popen(["env", *" ".join(variables).format(rank).split(), MODEL, "f"], env=env, stdout=subprocess.PIPE, text=True)
               for rank in range(2)]
    return [(answer.status, answer.size) for task in started for answer in answers(task.communicate()[0])]


for outer in SHEAF_RUN, OPEN_MPI:
    check(outer, joined(outer, OWN_STEP), [(INVALID, 0)] * 2)
check(MPICH, joined(MPICH.removeprefix("SHEAF_LAUNCH=x"), OWN_STEP), [(INVALID, 0)] * 2)
check(f"{MPICH} in a step's first task", joined(MPICH, OWN_STEP.format(0)), [(NOT_COMMITTED, 2)] * 2)
for inner in OPEN_MPI, MPICH:
    check(f"{inner} within its daemons' step", joined(inner, DAEMONS), [(NOT_COMMITTED, 2)] * 2)
conclude()
