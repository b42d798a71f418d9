#!/usr/bin/python3
"""Promise 50. A job has no name service, and one rank reads a file by itself. Somebody has left a record or a lock beside that file, under
the number zero, which is the only one that can be guessed. The read must succeed."""
from rig import HERE, Mpi, folder, require, shim, verdict

found = {}
for kind in "record", "lock":
    where = folder(rst=b"o" * 16)
    planted = where / f"sheaf-incomplete/.rst/{0:016x}.{kind}"
    planted.parent.mkdir(parents=True)
    planted.write_text("junk") if kind == "record" else planted.symlink_to("junk")
    job = Mpi("ompio", 2, where, "0/open,0,self,r,rst 0/get,0,0,16 0/close,0",
              preload=[shim(HERE.parent / "stored/without_a_name_service.c")])
    require(job.wait(200).outcomes("open"), f"the job: {job}")
    found[kind] = job.errors or job.outcomes("get")
verdict(all(it == ["=o16"] for it in found.values()), f"the reads gave {found}")
