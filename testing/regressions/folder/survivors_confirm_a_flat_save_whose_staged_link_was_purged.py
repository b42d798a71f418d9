#!/usr/bin/python3
"""Promise 34: a flat file is replaced before any rank sees success. Rank 0 dies just after its commit, and somebody deletes .work before
the other node settles the save. With CONTROL=1 nothing is deleted."""
import os
import shutil

from trap import OK, Folder, Job, MiB, Trap, image, name, require, verdict, whole

folder = Folder(SHEAF_FORMAT="flat")
trap = Trap(folder).on("rename * -> f.sheaf/2", "holdafter")
with Job(folder, 2, 2, wrap=trap.only(0)) as job:
    require(job.save(whole(MiB), "f", 1).status == OK, "the first save failed")
    job.call("fill", 2)
    job.start("write", "f", 2)
    trap.wait()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(folder.dir / "f.sheaf/.work")
    job.ranks[0].kill()
    status = job.finish(without=[0]).status
    shown = 2 if (folder.dir / "f").read_bytes() == image(MiB, 2) else 1
verdict(status == OK and shown == 2, f"the save of 2 gave {name(status)}, and the flat file is checkpoint {shown}")
