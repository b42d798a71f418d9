#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". Every rank has SHEAF_EVERY_RANK=1, the only name server is a shared one,
and one rank stalls for 25 s at the end of MPI_Init."""
import socket

from rig import *

with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
server = subprocess.Popen(["hydra_nameserver", "-port", str(port)])
atexit.register(server.kill)
require(eventually(lambda: run("ss", "-Hltn", f"sport = :{port}"), 20), "the name server did not start")

where = folder()
late = {1: {"LD_PRELOAD": f"{layer('mpich')}:{shim(HERE / 'late_rank.c')}"}}
steps = "open,0,world,wc,rst write,0,a,0,8 close,0"
job = Mpi("mpich", 2, where, steps, launcher=["-nameserver", f"localhost:{port}"], each=late, SHEAF_EVERY_RANK=1).wait(90)
verdict(job.is_clean and runs(where / "rst") == "a16", f"the job: {job}, and it said {job.notices[:1]}")
