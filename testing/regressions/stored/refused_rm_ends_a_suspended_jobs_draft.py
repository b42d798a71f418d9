#!/usr/bin/python3
"""docs/folder.md: if a checkpoint is read-only, "`sheaf rm` then removes nothing". A job has synced a change to that file, and is suspended for
45 s, which a folder allows. A `sheaf rm` of the file is refused meanwhile. The job's close must then succeed, as it does in the control, with no `rm`."""
from concurrent.futures import ThreadPoolExecutor

from steps import *

OWNER = 47001
require_root("play another user")
os.umask(0o022)
owner = ["setpriv", f"--reuid={OWNER}", f"--regid={OWNER}", "--clear-groups"]
program = compiled(HERE / "steps.c", cc="mpicc.mpich")


def case(removes):
    folder = Folder()
    os.chown(folder.dir, OWNER, OWNER)
    flag = folder.dir / "flag"
    launch = lambda *steps: Launch(folder, [*owner, program, *steps], 2, "mpich", cwd=SCRATCH)
    with launch("open a world new sheaf:f", "write_all a 0+ 100 o", "close a") as job:
        require(job.ends(), "the first job did not end")
    run("chmod", "-R", "a-w", folder.dir / "f.sheaf/1")
    with launch("open a world old sheaf:f", "write_all a 0+ 100 n", "sync a", f"pause {flag}", "close a") as job:
        require(eventually(flag.with_suffix(".ready").exists, 100), "the job did not sync")
        pids = descendants(job.process.pid)
        [send(pid, signal.SIGSTOP) for pid in pids]
        time.sleep(35)
        if removes:
            is_refused = attempt(*owner, RELEASE / "sheaf", "rm", "f", **folder.env).returncode != 0
            require(is_refused and exported(folder, "f") == "o*200", "the removal was not refused")
        else:
            time.sleep(10)
        [send(pid, signal.SIGCONT) for pid in pids]
        flag.touch()
        require(job.ends(), "the job did not end")
    return exported(folder, "f"), job.err().splitlines()[0]


with ThreadPoolExecutor() as pool:
    (control, _), (found, said) = pool.map(case, [False, True])
require(control == "n*200", "the control went wrong")
verdict(found == "n*200", f"the file has {found}, and the job said: {said}")
