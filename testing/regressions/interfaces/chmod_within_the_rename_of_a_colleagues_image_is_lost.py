#!/usr/bin/python3
"""Promise 79. A colleague's job dies between its commit and the replacement of a flat file. The owner's restart finishes that,
and the owner changes the file's mode just before the rename. Nobody but the colleague can pass that on to his image."""
import os
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "folder"))
from common import OWNER, as_user, directory
from trap import OK, Folder, Hung, Job, MiB, Trap, kept, require, run, save, saves, verdict, whole

os.umask(0o002)
owner = as_user(OWNER)
colleague = ["setpriv", f"--reuid={OWNER + 2}", f"--regid={OWNER}", "--clear-groups"]


def trouble(mode: int) -> str | None:
    folder = Folder(directory(f"team-{mode:o}", OWNER, 0o2775), SHEAF_FORMAT="flat")
    path = folder.dir / "sea"
    saves(folder, whole(MiB), "sea", 1, wrap=lambda rank: owner)
    death = Trap(folder).on("rename * -> sea.sheaf/2", "killafter")
    pause = Trap(folder).on("@(rename|exchange) * -> sea", "hold")
    run("chown", "-R", f"{OWNER}:{OWNER}", death.dir, pause.dir)
    with Job(folder, 1, 1, wrap=lambda rank: colleague + death.only(rank)(rank)) as job, suppress(Hung):
        job.save(whole(MiB, 1), "sea", 2)
    require(death.hits() and kept(folder, "sea") == [1, 2], "the job did not die just after its commit")
    with Job(folder, 1, 1, wrap=lambda rank: owner + pause.only(rank)(rank)) as job:
        job.call("load", whole(MiB, 1))
        job.start("read", "sea", 0, 2)
        pause.wait()
        path.chmod(mode)
        pause.go()
        require(job.finish().status == OK, "the restart failed")
        job.leave()
    found = path.stat().st_mode & 0o777
    if found != mode & ~0o222:
        return f"the file had mode {mode:o}, and now has {found:o}"
    [image] = (folder.dir / "sea.sheaf/2").glob("*-0-0")
    if path.read_bytes() != image.read_bytes():
        return "the file is not checkpoint 2"
    if save(folder, whole(MiB), "sea", 3, wrap=lambda rank: owner).status != OK:
        return "the next save failed"
    return None


problems = [problem for problem in map(trouble, [0o660, 0o555]) if problem]
verdict(not problems, "; ".join(problems) or "both changes of mode were kept")
