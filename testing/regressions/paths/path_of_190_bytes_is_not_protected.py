#!/usr/bin/python3
"""Promise 51. Only OMPIO cannot open the draft of a file whose path has 190 to 254 bytes. Under MPICH such a file must survive a crash."""
from rig import Mpi, folder, require, runs, verdict

left = {}
for length in 189, 190, 254, 255:
    top = folder()
    where = top / ("d" * (length - len(str(top)) - 102))
    where.mkdir()
    path = where / ("f" * 100)
    path.write_bytes(b"o" * 16)
    job = Mpi("mpich", 2, where, f"open,0,world,wc,{path} write,0,a,0,4 sync,0 barrier crash").wait()
    require(len(str(path)) == length and job.outcomes("sync") and not job.errors, f"the job: {job}")
    left[length] = runs(path)
verdict(set(left.values()) == {"o16"}, f"after a crash, by the length of its path, the file has {left}")
