"""One store inside another, which a job reaches through a bind mount."""
from trap import *

SIZE = 2 * MiB


def in_container(place, inner, hides_outer):
    """A `wrap` for a job that sees `place`/run as the folder `inner`."""
    mount = f"mount --bind {place}/run {inner.dir}" + f" && umount --lazy {place}" * hides_outer
    return lambda rank: ["unshare", "--mount", "sh", "-c", mount + ' && exec "$0"']


def both_save(hides_outer, slow=2, fast=3):
    """One job saves `slow` through DIR, and is slow at its commit. Another saves `fast` through a mount of DIR/run. Gives a verdict."""
    require_root("make a bind mount")
    load = whole(SIZE)
    with mounted("-t", "tmpfs", "tmpfs") as place:
        outer, inner = Folder(place, SHEAF_FORMAT="flat"), Folder()
        saves(outer, load, "run/f", 1)
        trap = Trap(outer).on(f"rename * -> run/f.sheaf/{slow}", "hold")
        with Job(outer, 2, **trap.env) as job:
            job.call("load", load), job.call("fill", slow), job.start("write", "run/f", slow)
            trap.wait()
            third = save(inner, load, "f", fast, wrap=in_container(place, inner, hides_outer))
            trap.go()
            second = job.finish()
        shown = next(number for number in (1, 2, 3) if (place / "run/f").read_bytes() == image(SIZE, number))
    return third.status != OK or (second.status != OK and shown == fast), \
        f"save {fast} gave {name(third.status)}, save {slow} then gave {name(second.status)}, and DIR/run/f is checkpoint {shown}"
