#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". SHEAF_EVERY_RANK=1 reaches only rank 0, and the only name server is a shared one."""
import socket

from rig import *

with socket.create_server(("127.0.0.1", 0)) as probe:
    port = probe.getsockname()[1]
server = subprocess.Popen(["hydra_nameserver", "-port", str(port)])
atexit.register(server.kill)
require(eventually(lambda: run("ss", "-Hltn", f"sport = :{port}"), 20), "the name server did not start")

each = {0: {"SHEAF_EVERY_RANK": 1}}
job = Mpi("mpich", 2, folder(), "sum", launcher=["-nameserver", f"localhost:{port}"], each=each, SHEAF_LATENESS=2).wait()
verdict(job.is_clean and job.outcomes("sum") == ["=2"] * 2, f"the job: {job}, and it said {job.notices[:1]}")
