#!/usr/bin/python3
"""Promise 12: a crash leaves the previous file whole. Under `mpiexec --enable-recovery` a parent outlives its workers, which
save one file in turn. The first is killed, the second saves, and the third is killed. The second's save must be whole."""
from rig import *

# The workers can reach their parent only through TCP.
MPIEXEC["openmpi"] = [word.replace("vader", "tcp") for word in MPIEXEC["openmpi"]] + ["--mca", "btl_tcp_if_include", "lo"]
client = program("ompio", "respawn.c")
found = {}
for plans in ["aY", "XaY"]:
    where = folder(rst=b"o" * 16)
    worker = [f"LD_PRELOAD={layer('openmpi')}", f"SHEAF_PATHS={where}", client]
    job = Mpi("ompio", 1, where, [client, plans, *worker], launcher=["--enable-recovery"]).wait(60)
    require(job.outcomes("parent") and job.outcomes("worker") == ["ok"] * len(plans), f"{plans}: {job} {job.lines} {job.err[-300:]}")
    found[plans] = runs(where / "rst")
require(found["aY"] == "a16", f"without the first death the file is {found['aY']}")
verdict(found["XaY"] == "a16", f"the file is {found['XaY']}, where a16 was saved; {job.notices}")
