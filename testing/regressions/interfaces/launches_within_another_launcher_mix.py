#!/usr/bin/python3
"""Rows 87 and 8, and docs/joining.md: two launches never mix. An outer launcher starts two tasks, and each runs `mpiexec -n 2 member`.
Sheaf believes the outer launcher, so the first ranks of the two runs form one job, and commit a checkpoint that has a half from each.
Each run's save must be its own, or be refused. CONTROL=1 starts the two tasks from a shell."""

import numpy as np
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, MPIEXEC, RELEASE, SCRATCH, attempt, compiled, new_name, require, verdict  # noqa: E402
from common import HERE  # noqa: E402

OUTER = MPIEXEC | {
    "sheaf run": [RELEASE / "sheaf", "run"],
    "a shell": ["sh", "-c", 'shift 2; TASK=0 "$@" & TASK=1 "$@"; wait', "sh"],
    "srun's variables": [
        "sh",
        "-c",
        'shift 2; export SLURM_STEP_ID=0 SLURM_NTASKS=2; TASK=0 SLURM_PROCID=0 "$@" & TASK=1 SLURM_PROCID=1 "$@"; wait',
        "sh",
    ],
}
TASK = 'exec "$@" $((1 + ${TASK:-${SHEAF_RANK:-${OMPI_COMM_WORLD_RANK:-$PMI_RANK}}})) </dev/null'
PAIRS = [("sheaf run", "mpich"), ("sheaf run", "openmpi"), ("openmpi", "mpich")]
if os.environ.get("CONTROL"):
    PAIRS = [(outer, inner) for outer in ["a shell", "srun's variables", "mpich"] for inner in MPIEXEC]

mixed = {}
for outer, inner in PAIRS:
    member = compiled(HERE / "member.c", "-Iinclude", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", cc=f"mpicc.{inner}")
    folder, out = Folder(SHEAF_LATENESS="15"), SCRATCH / new_name()
    done = attempt(*OUTER[outer], "-n", 2, "sh", "-c", TASK, "sh", *MPIEXEC[inner], "-n", 2, member, **folder.env)
    answers = sorted(done.stdout.splitlines())
    require(len(answers) == 4, f"{inner} within {outer} did not run: {done.stderr[-300:]}")
    cells = [] if folder.sheaf("export", "restart", out).returncode else np.fromfile(out, "<i8").tolist()
    print(f"{inner} within {outer}: (run, MPI's rank, Sheaf's rank, status) {answers}, cells {cells}")
    if len(set(cells)) > 1:
        mixed[f"{inner} within {outer}"] = cells
verdict(
    not mixed, f"the run that each cell of the committed checkpoint is from: {mixed}" if mixed else "no checkpoint has cells of two runs"
)
