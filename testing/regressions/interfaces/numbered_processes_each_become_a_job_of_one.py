#!/usr/bin/python3
"""Processes that a launcher has numbered never each become a job of one, and a program that is started once is one. Flux, jsrun and Slurm
are played by their variables."""
import os
import subprocess

from restarting import MODEL, answers, check, conclude
from kit import INVALID, MPIEXEC, NOT_COMMITTED, RELEASE, Folder

folder = Folder(SHEAF_LATENESS="20")
STEP = "SLURM_JOB_ID=7 SLURM_STEP_ID=0"


def start(variables, count, launcher=()):
    """The (status, size) of so many processes, each of which has its number in the place of `{}`."""
    commands = [["env", *variables.format(rank).split(), *launcher, MODEL, "f"] for rank in range(count)]
    processes = [subprocess.Popen(command, env=os.environ | folder.env, stdout=subprocess.PIPE, text=True) for command in commands]
    return [(answer.status, answer.size) for process in processes for answer in answers(process.communicate()[0])]


for variables in ["FLUX_JOB_ID=f2 FLUX_JOB_SIZE=2 FLUX_TASK_RANK={}",
                  "FLUX_JOB_ID=f3 FLUX_JOB_SIZE=2 FLUX_TASK_RANK={0} PMI_SIZE=2 PMI_RANK={0}",
                  "LSB_JOBID=4 JSM_NAMESPACE_SIZE=2 JSM_NAMESPACE_RANK={}",
                  STEP + " SLURM_NTASKS=4 SLURM_STEP_NUM_TASKS=2 SLURM_PROCID={}"]:
    check(variables, start(variables, 2), [(NOT_COMMITTED, 2)] * 2)
for inner in "WORLD_SIZE=2 RANK={}", "PMIX_NAMESPACE=p PMIX_RANK={}":
    check(f"{inner} in one task", start(f"{STEP} SLURM_NTASKS=1 SLURM_PROCID=0 {inner}", 2), [(INVALID, 0)] * 2)
check("mpiexec within sheaf run", start("", 1, [RELEASE / "sheaf", "run", "-n", "1", *MPIEXEC["mpich"], "-n", "2"]),
      [(INVALID, 0)] * 2)

alone = [(NOT_COMMITTED, 1)]
check("a batch script", start("SLURM_JOB_ID=7 SLURM_JOB_NODELIST=n1 SLURM_PROCID=0", 1), alone)
one_rank = [*MPIEXEC["mpich"], "-launcher", "fork", "-rmk", "user", "-n", "1"]
check("mpiexec -n 1 within a step", start(STEP + " SLURM_NTASKS=2 SLURM_PROCID={}", 2, one_rank), [(INVALID, 0)] * 2)
check("mpiexec -n 1 in the shell of a step", start(STEP + " SLURM_NTASKS=2 SLURM_PROCID=0 SLURM_PTY_PORT=9", 1, one_rank), alone)
conclude()
