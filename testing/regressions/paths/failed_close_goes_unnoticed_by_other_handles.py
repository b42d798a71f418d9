#!/usr/bin/python3
"""Promise 12. A close fails, so its draft will never be the file. The job's other handles on that draft must then give errors,
and not read its bytes or write where nobody will look. A save after that must succeed."""
from rig import after_a_failed_sync, runs, verdict

# Each is how the other handle is opened, and what is done with it after the failure.
CASES = [("1/open,1,self,r,rst", "1/get,1,0,8"), ("1/open,1,self,w,rst", "1/get,1,0,8 1/put,1,c,8,4"),
         ("open,1,world,r,rst", "getall,1,0,8 get,1,0,8"), ("open,1,world,w,rst", "write,1,c,8,2 getall,1,0,8 0/get,1,0,8")]
wrong = []
for other, uses in CASES:
    steps = f"0/open,0,self,w,rst 0/next,0,a,4 barrier {other} get,1,0,8 barrier 0/close,0 barrier sum {uses} sum"
    ended = after_a_failed_sync(2, f"{steps} 0/open,0,self,w,rst 0/next,0,b,8 0/close,0 barrier")
    results = []
    for rank in [0, 1]:
        own = [(verb, outcome) for who, verb, outcome in ended.job.lines if who == rank]
        first, last = (at for at, (verb, _) in enumerate(own) if verb == "sum")
        results += [outcome for _, outcome in own[first + 1:last]]
    if set(results) != {"ERR_IO"} or runs(ended.where / "rst") != "b8o8":
        wrong.append(f"after {other}, {uses} gave {results}, and the file is {runs(ended.where / 'rst')}")
verdict(not wrong, "; ".join(wrong) or "every use of the failed draft gave an error")
