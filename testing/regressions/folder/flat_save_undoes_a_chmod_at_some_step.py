#!/usr/bin/python3
"""Promise 79: a flat save keeps the rights of DIR/FILE and of its list of arrays. Both get another mode before a save, at each of its last
steps, or after its job has died in the commit."""
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from trap import HERE, KIT, OK, RELEASE, Folder, Job, MiB, Trap, client, killed_save, require, restart, run, saves, shim, verdict, whole

os.umask(0o022)
load, model = whole(MiB), client("examples/arrays.c")
STEPS = ["link */image", "rename * -> sea.sheaf/100", "rename */arrays-between -> *", "@(rename|exchange) * -> sea",
         "rename */arrays-after -> *"]
CHANGES = [(0o644, 0o600), (0o600, 0o644), (0o644, 0o660), (0o644, 0o444)]


def trouble(case):
    step, (old, new) = case
    folder = Folder(SHEAF_FORMAT="flat")
    run(RELEASE / "sheaf", "run", "-n", 2, "--", model, **folder.env)
    paths = [folder.dir / "sea", folder.dir / "sea.sheaf.json"]
    before = [path.read_bytes() for path in paths]
    run("chmod", f"{old:o}", *paths)
    chmod = ["chmod", f"{new:o}", *paths]
    if step == "before":
        run(*chmod)
        saves(folder, load, "sea", 100)
    elif step == "after a crash":
        killed_save(folder, whole(MiB, 1), "sea", 100, "rename * -> sea.sheaf/100", "killafter")
        run(*chmod)
        require(restart(folder, load, "sea").status == OK, "the restart failed")
    else:
        trap = Trap(folder).on(step, "hold")
        with Job(folder, 2, **trap.env) as job:
            job.call("load", load), job.call("fill", 100), job.start("write", "sea", 100)
            trap.wait()
            run(*chmod)
            trap.go()
            require(job.finish().status == OK, "the save failed")
    require(all(path.read_bytes() != was for path, was in zip(paths, before, strict=True)), f"{step}: a file was not replaced")
    modes = [path.stat().st_mode & 0o777 for path in paths]
    # The image takes no right to write, but keeps one that it is given once it has the name.
    if modes != [new if step == STEPS[-1] else new & ~0o222, new]:
        return f"{old:o} to {new:o} at `{step}` left {modes[0]:o} and {modes[1]:o}"


client(KIT / "rank.c"), shim(HERE / "trap.c")
with ThreadPoolExecutor(4) as pool:
    found = [it for it in pool.map(trouble, product(["before", *STEPS, "after a crash"], CHANGES)) if it]
verdict(not found, "; ".join(found) or "every change of mode was kept")
