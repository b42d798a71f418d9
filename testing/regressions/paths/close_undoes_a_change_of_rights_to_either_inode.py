#!/usr/bin/python3
"""Promises 50 and 54. While a file is open two inodes stand for it. A chmod by its name reaches one, and an fchmod may reach the other.
Each change must outlast the close, as it does without the layer: beside a descriptor, with a second link, and at the last moment."""
from contextlib import suppress

from rig import *

OPEN, PUT = "open,0,world,w,rst", "put,0,a,0,10"


def by_name(file, job):
    file.chmod(0o600)
    os.setxattr(file, "user.new", b"1")
    os.removexattr(file, "user.old")


def descriptor_of(job):
    """The first that the rank has opened, which is that of the step fopen."""
    links = []
    for pid in descendants(job.process.pid):
        for link in Path(f"/proc/{pid}/fd").iterdir():
            # The rank may still be closing the file by which it has said that it waits.
            with suppress(FileNotFoundError):
                links += [link] * ("/rst" in os.readlink(link))
    return min(links, key=lambda link: int(link.name))


def by_descriptor(file, job):
    by_name(descriptor_of(job), job)


def by_both(file, job):
    file.chmod(0o640)
    os.setxattr(file, "user.new", b"1")
    descriptor_of(job).chmod(0o600)
    os.removexattr(descriptor_of(job), "user.old")


def after(steps, change=by_name, is_linked=False, trip=None, sheaf=True):
    where, gate = folder(rst=b"o" * 16), folder() / "gate"
    file = where / "rst"
    file.chmod(0o644)
    os.setxattr(file, "user.old", b"1")
    if is_linked:
        os.link(file, where / "latest")
    held = dict(preload=[shim(HERE / "trip.c")], TRIP=trip.format(gate)) if trip else {}
    job = Mpi("mpich", 1, where, steps.replace("pause", f"pause,{gate}"), sheaf, **held)
    reaches(gate)
    change(file, job)
    gate.touch()
    errors = job.wait(100).errors + ["hung"] * job.hung
    return errors, oct(file.stat().st_mode & 0o777), os.listxattr(file), not is_linked or file.samefile(where / "latest")


KEPT = [], "0o600", ["user.new"], True
BESIDE = f"fopen,1,rst {OPEN} {PUT} pause close,0"
require(after(BESIDE, by_both, sheaf=False) == KEPT, "the control went wrong")
found = {
    "by name, beside a descriptor": after(BESIDE),
    "by the descriptor": after(BESIDE, by_descriptor),
    "by both": after(BESIDE, by_both),
    "with no write": after(f"fopen,1,rst {OPEN} pause close,0"),
    "before the first write": after(f"{OPEN} pause {PUT} close,0"),
    "with a link": after(f"{OPEN} {PUT} pause close,0", is_linked=True),
    "with a link, between two closes": after(f"{OPEN} open,1,world,w,rst {PUT} close,0 pause put,1,b,0,4 close,1", is_linked=True),
    "just before the rename": after(f"{OPEN} {PUT} close,0", trip="rename 0 {} *.next"),
}
wrong = {case: it for case, it in found.items() if it != KEPT}
verdict(not wrong, f"the errors, the mode, the attributes and whether the link is kept: {wrong or 'all as without the layer'}")
