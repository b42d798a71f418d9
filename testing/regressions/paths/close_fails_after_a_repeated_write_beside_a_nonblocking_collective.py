#!/usr/bin/python3
"""Promises 12 and 13. A write fails on a handle that has made a nonblocking collective one, and has waited for that. The program repeats
it, which succeeds, and so must its close. That must still fail if the write is not repeated, or is the nonblocking one."""

from rig import HERE, Mpi, folder, require, runs, shim, verdict

ENDED, PUT = "put,0,a,0,4 iwrite,0,a,0,4 wait", "put,0,a,4,4"
# The call that fails, the steps, which of their blocking writes that is, and what the file must then have.
CASES = [
    ("mpich", "write 2", f"{ENDED} {PUT} {PUT}", 1, "a8"),
    ("ompio", "write 1", f"{ENDED} {PUT} {PUT}", 1, "a8"),
    ("mpich", "write 2", f"{ENDED} {PUT}", 1, "o16"),
    ("ompio", "write 1", f"{ENDED} {PUT}", 1, "o16"),
    ("mpich", "write 1", f"{ENDED} {PUT} {PUT}", None, "o16"),
    ("mpich", "write 2", f"{ENDED} iwrite,0,a,8,4 wait {PUT} {PUT}", None, "o16"),
]


def outcome(flavour, trip, steps, failing, sheaf=True):
    """Whether the close has succeeded, and what the file has."""
    where = folder(rst=b"o" * 16)
    target = f"sheaf-incomplete/rst.{'?' * 16}" if sheaf else "rst"
    steps = f"open,0,world,w,rst resize,0,0 {steps} close,0"
    job = Mpi(flavour, 1, where, steps, sheaf, preload=[shim(HERE / "trip.c")], TRIP=f"{trip} 28 {where}/{target}").wait(120)
    require("tripped" in job.err and not job.hung, f"{flavour}, {steps}: no write failed, or {job}")
    # OMPIO tells of no failure.
    failed = [index for index, it in enumerate(job.outcomes("put")) if it != "ok"]
    require(flavour != "mpich" or failed == ([] if failing is None else [failing]), f"{steps}: the wrong write failed: {job}")
    return job.outcomes("close") == ["ok"], runs(where / "rst")


require(outcome(*CASES[0][:4], sheaf=False) == (True, "a8"), "the control went wrong")
wrong = {case[:3]: found for case in CASES if (found := outcome(*case[:4])) != (case[4] == "a8", case[4])}
verdict(not wrong, f"the closes and the files: {wrong}" if wrong else "just the drafts that lacked nothing were committed")
