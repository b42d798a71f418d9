#!/usr/bin/python3
"""Promise 13. On a disk of 10 MiB, a job is killed as it rewrites a file of 4, which it never syncs. The restart must save 4 MiB, and
must leave the dead job's draft alone until its close. It must also save 7 MiB, which fit only without that draft."""
from rig import *

wrong = []
for size, verb in [(4, "put"), (7, "put"), (7, "iput")]:
    where, gate = small_disk("10m"), folder() / "gate"
    (where / "rst").write_bytes(b"o" * 4 * MiB)
    Mpi("mpich", 2, where, f"open,0,world,w,rst resize,0,0 write,0,x,0,{2 * MiB} barrier crash").wait()
    drafts = list(where.glob("sheaf-incomplete/rst.*"))
    require([runs(it) for it in drafts] == [f"x{4 * MiB}"], "the dead job left no draft")
    half = size * MiB // 2
    job = Mpi("mpich", 2, where, f"open,0,world,w,rst resize,0,0 0/{verb},0,a,0,{half} 1/{verb},0,a,{half},{half} wait barrier pause,{gate} close,0")
    reaches(gate)
    is_kept = runs(drafts[0]) == f"x{4 * MiB}"
    gate.touch()
    if not (job.wait().is_clean and runs(where / "rst") == f"a{size * MiB}" and (is_kept or size > 4)):
        wrong.append(f"{verb} of {size} MiB: {job}, the file is {runs(where / 'rst')}, the draft was kept: {is_kept}")
verdict(not wrong, "; ".join(wrong) or "the restarts saved the file")
