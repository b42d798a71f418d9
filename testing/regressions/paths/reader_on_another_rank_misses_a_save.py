#!/usr/bin/python3
"""Promise 13. A job has a file open for reading, and rank 1, which has no descriptor of it, saves it by itself. The reader is rank 0's own,
or is all ranks' and has the hint romio_no_indep_rw. It must see the save. Once it has been closed, the file must be replaced at one stroke
again. In the last case the job gets its name only after the reader has been opened."""
from rig import Mpi, folder, name_server, require, runs, verdict

SAVE = "barrier 1/open,0,self,w,rst 1/put,0,{},0,8"
wrong = []
for reader, launcher in [("0/open,1,self,r,rst", []), ("open,1,world,rn,rst", []),
                         ("0/open,1,self,r,rst open,2,world,wc,other close,2", name_server())]:
    where = folder(rst=b"o" * 16)
    steps = f"{reader} {SAVE.format('a')} 1/close,0 barrier getall,1,0,16 close,1 {SAVE.format('x')} barrier crash"
    job = Mpi("mpich", 2, where, steps, launcher=launcher).wait(100)
    require(job.outcomes("put") == ["ok"] * 2, f"the job: {job}")
    found = job.outcomes("getall")[0], runs(where / "rst")
    if found != ("=a8o8", "a8o8"):
        wrong.append(f"after {reader}, the read and the file are {found}")
verdict(not wrong, "; ".join(wrong) or "each reader saw the save")
