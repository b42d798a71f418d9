#!/usr/bin/python3
"""Row 135: a save that needs a dead job's room waits for it, and is not refused. The folder has room for one checkpoint and a quarter.
One rank stays paused at the end of a flat save, so its job is lost, and the other rank ends. The next job saves.
With CONTROL=1 the paused rank is killed first."""
import os
import shutil
import signal

from trap import ALWAYS, OK, PEER_LOST, Folder, Job, MiB, Trap, eventually, mounted, name, require, verdict, whole

SIZE = 48 * MiB
load = whole(SIZE)

with mounted("-t", "tmpfs", "-o", f"size={SIZE * 5 // 4}", "tmpfs") as place:
    folder = Folder(place, SHEAF_FORMAT="flat")
    trap = Trap(folder).on("write f.sheaf/.work/save-*/unsealed.*", "holdafter", span=ALWAYS)
    with Job(folder, 2, 2, wrap=trap.only(1)) as lost:
        lost.call("load", load)
        lost.call("fill", 1)
        lost.start("write", "f", 1)
        trap.wait(90)
        require(eventually(lambda: shutil.disk_usage(place).used > SIZE / 2, 60), "the save did not get halfway")
        lost.ranks[1].send_signal(signal.SIGSTOP)
        require(lost.finish(without=[1]).status == PEER_LOST, "the job was not lost")
        lost.ranks[0].stdin.close()
        lost.ranks[0].wait(60)
        if os.environ.get("CONTROL"):
            lost.ranks[1].kill()
        with Job(folder, 2, 2) as job:
            saved = job.save(load, "f", 1)
verdict(saved.status == OK, f"the next job's save to the empty folder gave {name(saved.status)} after {saved.seconds} s")
