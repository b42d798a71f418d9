#!/usr/bin/python3
"""Promise 2: a failed attempt never becomes visible. While `f` is being saved, its user copies f.sheaf to g.sheaf, .work and all,
and then saves `g`, goes back in it, or removes it. None of that concerns the save of `f`."""
from trap import OK, Folder, Job, MiB, Trap, kept, name, require, run, saves, verdict, whole

load, wrong = whole(MiB), []
USES = {
    "a save": lambda folder: saves(folder, load, "g", 7),
    "going back": lambda folder: require(folder.sheaf("rm", "g", "--after", 1).returncode == 0, "going back failed"),
    "rm": lambda folder: require(folder.sheaf("rm", "g").returncode == 0, "rm failed"),
}
for case, use in USES.items():
    folder = Folder()
    saves(folder, load, "f", 1, 2)
    trap = Trap(folder).on("rename * -> */turn", "hold")
    with Job(folder, 2, **trap.env) as job:
        job.call("load", load)
        job.call("fill", 3)
        job.start("write", "f", 3)
        trap.wait()
        run("cp", "-a", folder.dir / "f.sheaf", folder.dir / "g.sheaf")
        use(folder)
        trap.go()
        saved = job.finish()
    if saved.status != OK or (folder.dir / "g.sheaf/.work").exists():
        wrong.append(f"after {case} the save gave {name(saved.status)}, and f has {kept(folder, 'f')}")
verdict(not wrong, "; ".join(wrong) or "each save succeeded, and its copy was freed")
