#!/usr/bin/python3
"""Promises 12 and 13. A job replaces a file of 4 MiB, and the old version stays. The disk then shrinks to 13 MiB, long before Sheaf's
next look at it. What the job writes next needs that room:
another file's new version, a new file, or a file that SHEAF_PATHS does not cover. All must succeed, and no file be left unprotected."""
import itertools

from in_place import old_versions
from rig import MiB, Mpi, folder, reaches, require, run, runs, small_disk, verdict

CASES = [("run/ice", "write,1,b,0,{}", 4, 4), ("run/ice", "write,1,b,0,{}", 0, 8),
         ("run/ice", "0/iput,1,b,0,{0} 1/iput,1,b,{0},{0} wait", 0, 8),
         ("run/deeper/ice", "write,1,b,0,{}", 4, 4), ("history", "write,1,b,0,{}", 0, 8)]
wrong = []
for flavour, (name, write, old, new) in itertools.product(["mpich", "ompio"], CASES):
    where, gate = small_disk("1t"), folder() / "gate"
    (where / "run/deeper").mkdir(parents=True)
    (where / "run/rst").write_bytes(b"o" * 4 * MiB)
    if old:
        (where / name).write_bytes(b"o" * old * MiB)
    steps = f"open,0,world,w,run/rst write,0,a,0,{2 * MiB} close,0 pause,{gate} "
    steps += f"open,1,world,wc,{name} {write.format(new * MiB // 2)} close,1"
    job = Mpi(flavour, 2, where, steps, paths=where / "run")
    reaches(gate)
    require(old_versions(where / "run", "replaced") == [f"o{4 * MiB}"], "the replaced version did not stay")
    run("mount", "-o", "remount,size=13m", where)
    gate.touch()
    if not job.wait(200).is_clean or runs(where / name) != f"b{new * MiB}" or "is left to MPI" in job.err:
        wrong.append(f"{flavour}, {name}, {write}: {job}, the file is {runs(where / name)}, after {job.notices[:1]}")
verdict(not wrong, "; ".join(wrong) or "each save had the room")
