#!/usr/bin/python3
"""Promises 144 and 13. A job has replaced a file on a tight disk. The old version must stay if a write finds another disk full, or if it is
a stranger's that fails. It must go for a rank that had no part in the close."""
from in_place import old_versions
from rig import MiB, Mpi, attempt, layer, require, runs, small_disk, verdict

SAVE = f"0/open,0,self,w,rst 0/put,0,a,0,{4 * MiB} 0/close,0 barrier"
KEPT = [f"o{4 * MiB}"]


def after(steps):
    where = small_disk("10m")
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    job = Mpi("mpich", 2, where, f"{SAVE} {steps} barrier crash").wait(200)
    require(not job.hung and job.outcomes("fput"), f"the job: {job}")
    return where


wrong = []
where = after(f"0/fopen,1,{small_disk('1m')}/log 0/fput,1,b,0,{2 * MiB}")
if old_versions(where, "replaced") != KEPT:
    wrong.append("the version went for a write to another disk")
attempt("env", "-C", where, f"LD_PRELOAD={layer('mpich')}", "cp", "rst", "backup", SHEAF_PATHS=str(where))
if old_versions(where, "replaced") != KEPT:
    wrong.append("a dead job's version is gone after a cp that has the layer")
where = after(f"1/fopen,1,log 1/fput,1,b,0,{4 * MiB}")
if runs(where / "log") != f"b{4 * MiB}":
    wrong.append(f"another rank's file is {runs(where / 'log')}")
verdict(not wrong, "; ".join(wrong) or "the version went just for its own room")
