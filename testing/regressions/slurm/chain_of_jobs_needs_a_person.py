#!/usr/bin/python3
"""Promise 260, and deploy/job.sbatch. A chain of jobs of one minute each is requeued, finds its newest checkpoint damaged, stops before
a time limit, and overruns another. It must end by itself, with the bytes of an unbroken run."""
import re
import signal
import threading
import time
from pathlib import Path

from rig import ROOT, store
from kit import attempt, client, eventually, found_in, read_or_empty, require, run, send
from restarting import check, conclude, kept
from rot import rot

# One job has time for fewer than 600 steps.
STEPS, MILLISECONDS = 700, 100
MODEL, chain, unbroken = client(ROOT / "examples/chain.c"), store(), store()
output = chain.dir.with_suffix(".out")


def said(word):
    return [int(step) for step in re.findall(rf"^{word} (?:at )?step (\d+)", read_or_empty(output), re.MULTILINE)]


def state():
    return attempt("squeue", "--noheader", f"--jobs={job}", "--format=%T").stdout.strip()


def spare_the_wait():
    """Slurm has a requeued job wait for two minutes."""
    while True:
        if state() == "PENDING":
            time.sleep(3)
            attempt("scontrol", "update", f"JobId={job}", "StartTime=now")
        time.sleep(0.5)


def exported(folder):
    copy = folder.dir.with_suffix(".exported")
    return folder.sheaf("export", "state", copy).returncode == 0 and copy.read_bytes()


run("srun", "-N2", "-n5", MODEL, STEPS, 0, **unbroken.env)
options = ["--parsable", "--nodes=3", "--ntasks-per-node=2", "--time=1", f"--chdir={chain.dir.parent}", f"--output={output}"]
job = run("sbatch", *options, ROOT / "deploy/job.sbatch", MODEL, STEPS, MILLISECONDS, **chain.env).strip()

require(eventually(lambda: (chain.dir / "state.sheaf/40").exists(), 50), f"no second save: {read_or_empty(output)}")
run("scontrol", "requeuehold", job)
require(eventually(lambda: state() == "PENDING", 120), "the job was not requeued")
*_, whole, damaged = kept(chain)["state"]
rot(chain, "state", damaged)
run("scontrol", "release", job)
threading.Thread(target=spare_the_wait, daemon=True).start()

# The third job does nothing more, until Slurm wakes it to end it.
eventually(lambda: len(said("from")) >= 3 or not state(), 240)
ranks = [int(path.parent.name) for path in found_in("/proc", "[0-9]*/cmdline") if read_or_empty(path).startswith(str(MODEL))]
for rank in ranks:
    send(rank, signal.SIGSTOP)
check("the chain has ended", eventually(lambda: not state(), 500), True)

print(Path(output).read_text())
check("the second job's start", said("from")[1:2], [whole])
check("the third's, which is where the second has stopped", said("from")[2:3], said("stopped")[:1] or "a stop")
check("jobs that overran their limit", output.read_text().count("DUE TO TIME LIMIT") > 0, True)
check("the last step", said("finished"), [STEPS])
check("the bytes are those of an unbroken run", exported(chain) == (exported(unbroken) or "an export"), True)
conclude()
