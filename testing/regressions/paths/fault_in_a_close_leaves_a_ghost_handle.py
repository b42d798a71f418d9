#!/usr/bin/python3
"""Promises 48 to 50. The file system fails a few calls in a row, or all until the close returns, at each point of one close in turn.
Once it is well again the job saves once more, reads that back, begins a third save and dies. Those calls must succeed, the failed
close's bytes must stay out of the file, and the crash must leave it whole."""
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *

ON, OFF, LASTING = 10**9, 10**12, 10**6
preload = [shim(KIT / "fs_shim.c")]


def case(at, span):
    """What has gone wrong, and how many calls the close has made."""
    where = folder(rst=b"o" * 16)
    own = folder(n=bytes(8), on=ON.to_bytes(8, "little"), off=OFF.to_bytes(8, "little"))
    switch = lambda to: f"sh,dd if={own / to} of={own / 'n'} conv=notrunc status=none"
    steps = ["open,0,world,w,rst", "put,0,b,0,8", switch("on"), "close,0", f"sh,cp {own / 'n'} {own / 'calls'}", switch("off"),
             f"sh,cp rst {own / 'after'}", "sleep,300", "open,1,world,w,rst", "put,1,c,8,4", "close,1",
             "open,2,world,r,rst", "close,2", "open,3,world,w,rst", "put,3,d,0,2", "crash"]
    job = Mpi("mpich", 1, where, [program("mpich", "steps.c"), *steps], preload=preload, SHIM_COUNT=own / "n", SHIM_PREFIX=where,
              SHIM_MATCH="*", SHIM_AT=ON + at, SHIM_SPAN=span).wait(60)
    require((own / "after").exists(), f"the job did not get past its first close: {job}")
    first, after, final = job.outcomes("close")[0], (own / "after").read_bytes(), (where / "rst").read_bytes()
    wrong = set()
    if job.hung or job.outcomes("open")[1:] != ["ok"] * 3:
        wrong.add(f"after a close that gave {first}, later opens fail")
    elif job.outcomes("close")[1] != "ok":
        wrong.add(f"after a close that gave {first}, the next fails")
    if b"b" in final and b"b" not in after:
        wrong.add("the next save commits the bytes of the failed close")
    if b"d" in final:
        wrong.add("a later crash tears the file")
    return wrong, int.from_bytes((own / "calls").read_bytes(), "little") - ON


wrong, calls = case(LASTING, 1)
require(not wrong and 0 < calls < 500, f"without a fault: {wrong}, in {calls} calls")
found = {}
with ThreadPoolExecutor(4) as pool:
    cases = list(itertools.product(range(calls), [4, LASTING]))
    for (at, span), (wrong, _) in zip(cases, pool.map(lambda it: case(*it), cases)):
        for what in wrong:
            found.setdefault(what, []).append(span)
verdict(not found, "; ".join(f"{what} (at {spans.count(4)} points with 4 failed calls, at {spans.count(LASTING)} with an outage)"
                             for what, spans in found.items()) or f"all was well after a fault at each of {calls} points")
