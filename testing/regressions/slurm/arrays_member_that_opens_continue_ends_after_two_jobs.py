#!/usr/bin/python3
"""Row 260, and deploy/job.sbatch: "A model may also make the file `continue`". A Fortran model does so by `open` and `close`, which leave a
file that exists as it is. An array's members never remove it, so from the second job on the script sees no change, and the chain ends
as COMPLETED with work left. CONTROL=1 submits a plain job."""
import os
import re

from rig import ROOT, store
from kit import SCRATCH, eventually, read_or_empty, require, run, verdict

(SCRATCH / "model.f90").write_text("open(10, file='continue')\nclose(10)\nprint *, 'ran'\nend\n")
run("gfortran", SCRATCH / "model.f90", "-o", SCRATCH / "model")
folder = store()
here = folder.dir.parent
# As the chain's first job, or another member's, has left it. Slurm would wait two minutes before the second.
run("env", "-C", here, SCRATCH / "model")
options = ["--parsable", "--nodes=1", "--ntasks-per-node=1", "--time=10", f"--chdir={here}", f"--output={here}/out"]
options += [] if os.environ.get("CONTROL") else ["--array=0"]
job = run("sbatch", *options, ROOT / "deploy/job.sbatch", SCRATCH / "model", **folder.env).strip()


def state():
    return re.search(r"JobState=(\w+)", run("scontrol", "show", "job", job))[1]


require(eventually(lambda: "ran" in read_or_empty(here / "out"), 60), "the model did not run")
require(eventually(lambda: state() not in ("RUNNING", "COMPLETING"), 60), "the job did not end")
verdict(state() == "PENDING", f"the model has work left, and its job is {state()}")
