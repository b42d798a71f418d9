#!/usr/bin/python3
"""Row 432. Members of an array run in one directory, and shared the file by which a model says that it has work left. A member that
started removed it, and so ended the chain of one that had just made it. Each must go on, whichever file it makes. A member that has
finished, has failed or is cancelled must not. One that is preempted must, even where Slurm cancels such jobs."""
import os
from pathlib import Path

from rig import ROOT, store
from kit import SCRATCH, attempt, eventually, require, run, verdict

MODEL = SCRATCH / "model"
MODEL.write_text("""#!/bin/bash
case $SLURM_ARRAY_TASK_ID in
0) touch continue ;;
1) touch "${CONTINUE_FILE:-continue}" ;;
esac
touch begun$SLURM_ARRAY_TASK_ID
until [ -e stop ]; do sleep 0.1; done
case $SLURM_ARRAY_TASK_ID in
3) exit 1 ;;
4 | 5) sleep 200 ;;
esac
""")
MODEL.chmod(0o755)
settings = Path(os.environ["SLURM_CONF"])
settings.write_text(settings.read_text().replace("PartitionName=all", "PartitionName=all PriorityTier=1")
                    + "PreemptType=preempt/partition_prio\nPreemptMode=CANCEL\nPartitionName=urgent Nodes=ALL State=UP PriorityTier=9\n")
run("scontrol", "reconfigure")
require(eventually(lambda: "partition_prio" in attempt("scontrol", "show", "config").stdout, 20), "Slurm does not preempt")
folder = store()
here = folder.dir.parent
options = ["--parsable", "--ntasks-per-node=1", f"--chdir={here}", f"--output={here}/%j.out"]


def start(*members):
    array = "--array=" + ",".join(map(str, members))
    number = run("sbatch", *options, "--nodes=1", "--time=10", array, ROOT / "deploy/job.sbatch", MODEL, **folder.env).strip()
    require(eventually(lambda: all((here / f"begun{member}").exists() for member in members), 60), f"{members} did not start")
    return number


def states():
    jobs = attempt("scontrol", "--oneliner", "show", "job").stdout.splitlines()
    fields = [dict(word.split("=", 1) for word in job.split() if "=" in word) for job in jobs]
    return {job["ArrayTaskId"]: "goes on" if int(job["Restarts"]) else job["JobState"] for job in fields if "ArrayTaskId" in job}


def has_settled(members):
    return not {"RUNNING", "COMPLETING"} & {states()[member] for member in members}


start(0, 1)
later = start(2, 3, 4, 5)
(here / "stop").touch()
run("scancel", f"{later}_4")
require(eventually(lambda: has_settled("01234"), 60), f"the members are {states()}")
run("sbatch", *options, "--nodes=3", "--exclusive", "--partition=urgent", "--wrap=sleep 60")
require(eventually(lambda: has_settled("5"), 90), "the last member was not preempted")
found = states()
verdict(found == {"0": "goes on", "1": "goes on", "2": "COMPLETED", "3": "FAILED", "4": "CANCELLED", "5": "goes on"},
        f"the members are {found}")
