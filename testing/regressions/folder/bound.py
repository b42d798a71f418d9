"""One store inside another, which a job reaches through a bind mount."""
from trap import *

SIZE = 2 * MiB


def both_save(hides_outer):
    """One job saves 2 through DIR, and is slow at its commit. Another saves 3 through a mount of DIR/run. Gives a verdict."""
    require_root("make a bind mount")
    load = whole(SIZE)
    with mounted("-t", "tmpfs", "tmpfs") as place:
        outer, inner = Folder(place, SHEAF_FORMAT="flat"), Folder()
        saves(outer, load, "run/f", 1)
        trap = Trap(outer).on("rename * -> run/f.sheaf/2", "hold")
        mount = f"mount --bind {place}/run {inner.dir}" + f" && umount --lazy {place}" * hides_outer
        wrap = lambda rank: ["unshare", "--mount", "sh", "-c", mount + ' && exec "$0"']
        with Job(outer, 2, **trap.env) as job:
            job.call("load", load), job.call("fill", 2), job.start("write", "run/f", 2)
            trap.wait()
            third = save(inner, load, "f", 3, wrap=wrap)
            trap.go()
            second = job.finish()
        shown = next(number for number in (1, 2, 3) if (place / "run/f").read_bytes() == image(SIZE, number))
    return third.status != OK or (second.status != OK and shown == 3), \
        f"save 3 gave {name(third.status)}, save 2 then gave {name(second.status)}, and DIR/run/f is checkpoint {shown}"
