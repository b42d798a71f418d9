#!/usr/bin/python3
"""Row 260, and deploy/job.sbatch. A member of an array prepares a run, and submits its chain as a plain job. sbatch passes the
member's SLURM_ARRAY_JOB_ID and SLURM_ARRAY_TASK_ID on, and the script takes them for its own. So it requeues the member, and the chain
ends. 82c256a9 requeued the right job. CONTROL=1 submits it from a plain job."""
import os
import re

from rig import ROOT, store
from kit import SCRATCH, eventually, read_or_empty, require, run, verdict

MODEL = SCRATCH / "model"
MODEL.write_text('#!/bin/bash\necho "$SLURM_JOB_ID" >chain\ntouch continue\n')
MODEL.chmod(0o755)
folder = store()
here = folder.dir.parent
options = ["--parsable", "--nodes=1", "--ntasks-per-node=1", "--time=10", f"--chdir={here}", f"--output={here}/%j.out"]
submit = " ".join(map(str, ["sbatch", *options, ROOT / "deploy/job.sbatch", MODEL]))
parent = run("sbatch", *options, *([] if os.environ.get("CONTROL") else ["--array=0"]), f"--wrap={submit}", **folder.env).strip()


def state(job):
    shown = run("scontrol", "show", "job", job)
    return re.search(r"JobState=(\w+)", shown)[1], int(re.search(r"Restarts=(\d+)", shown)[1])


require(eventually(lambda: read_or_empty(here / "chain").strip(), 60), "the chain did not start")
chain = read_or_empty(here / "chain").strip()
require(eventually(lambda: state(chain)[0] not in ("RUNNING", "COMPLETING"), 60), "the chain's first job did not end")
verdict(state(chain)[1] == 1 and state(parent)[1] == 0,
        f"states and counts of restarts: the chain {state(chain)}, and the job that submitted it {state(parent)}")
