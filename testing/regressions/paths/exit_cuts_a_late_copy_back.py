#!/usr/bin/python3
"""Promises 48 and 54. A file has a second hard link. One handle's close commits version "a" under both names. The job's other handle
writes "b" all over it, and its close fails in an outage. The outage ends, and the program calls MPI_Finalize and exits with status 0.
The other name must have one whole version."""
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "testing/regressions/paths")
from rig import *

ON, OFF, SIZE = 10**9, 10**12, 16
preload = [shim(KIT / "fs_shim.c"), shim(HERE / "slow_thread.c")]


def case(has_fault):
    where = folder(rst=b"o" * 16)
    os.link(where / "rst", where / "link")
    own = folder(n=bytes(8), on=(ON * has_fault).to_bytes(8, "little"), off=OFF.to_bytes(8, "little"))
    switch = lambda to: f"sh,dd if={own / to} of={own / 'n'} conv=notrunc status=none"
    steps = ["open,0,self,w,rst", "open,1,self,w,rst", f"put,0,a,0,{SIZE}", "close,0", f"put,1,b,0,{SIZE}", switch("on"), "close,1",
             switch("off"), f"pause,{own / 'gate'}"]
    job = Mpi("mpich", 1, where, [program("mpich", "steps.c"), *steps], preload=preload, SHIM_COUNT=own / "n",
              SHIM_PREFIX=where, SHIM_AT=ON, SHIM_SPAN=10**6)
    reaches(own / "gate")
    # The program ends as soon as the other name begins to change, or else after 3 s.
    with open(where / "link", "rb", buffering=0) as link:
        until = time.monotonic() + 3
        while os.pread(link.fileno(), 1, 0) != b"b" and time.monotonic() < until:
            time.sleep(0.01)
    (own / "gate").touch()
    require(not job.wait(60).hung and job.process.returncode == 0, f"the job did not end well: {job}")
    found = job.outcomes("close"), runs(where / "rst"), runs(where / "link")
    shutil.rmtree(where)
    return found


control = case(False)
require(control[2] == f"b{SIZE}", f"the control gave {control}")
found = case(True)
verdict(found[2] in (f"a{SIZE}", f"b{SIZE}"), f"closes, file and link: {found}")
