#!/usr/bin/python3
"""Promise 13 covers the descriptors of the ranks that first open a file. A rank that joins their draft with a descriptor of its own
must be told that this will miss the file. In the control it has none."""
from rig import *


def is_told(descriptor: str) -> bool:
    steps = f"1/open,0,self,w,rst 1/put,0,a,0,4 barrier {descriptor} 0/open,0,self,w,rst barrier close,0"
    job = Mpi("mpich", 2, folder(rst=b"o" * 16), steps).wait(100)
    require(job.is_clean, f"the job: {job}")
    return "descriptor will miss it" in job.err


require(not is_told(""), "the control was told too")
verdict(is_told("0/fopen,1,rst"), "the rank must be told")
