#!/usr/bin/python3
"""Promise 50: after a failed save and a good one, the job's reader never gives the failed one. A reader that was opened on the failed
save's draft gets an error. One from before sees the good save, which one rank of two makes. In the control nothing fails."""
from rig import *

BEGIN, FAIL = "open,0,world,w,rst", "0/put,0,a,0,4 close,0"
READER, READ = "open,1,world,r,rst", "barrier 0/get,1,0,16 close,1"
CASES = [f"{BEGIN} 0/put,0,a,0,4 {READER} {FAIL} {BEGIN} 0/put,0,b,0,8 close,0 {READ}",
         f"{READER} {BEGIN} {FAIL} 0/open,0,self,w,rst 0/put,0,b,0,8 0/close,0 {READ}"]


def reads(fails):
    return [after_a_failed_sync(2, steps, fails).job.outcomes("get") for steps in CASES]


require(reads(False) == [["=b8o8"]] * 2, "the control went wrong")
found = reads(True)
verdict(found == [["ERR_IO"], ["=b8o8"]], f"the readers get {found}")
