#!/usr/bin/python3
"""Promises 26 and 50. An MPICH job is given a -nameserver that has died. The program publishes no name, and runs without the layer."""
import socket

from rig import *

with socket.socket() as refusing:
    refusing.bind(("127.0.0.1", 0))
    launcher = ["-nameserver", f"127.0.0.1:{refusing.getsockname()[1]}"]
    for sheaf in [False, True]:
        where = folder()
        job = Mpi("mpich", 2, where, "open,0,world,wc,rst write,0,a,0,8 close,0", sheaf, launcher=launcher).wait()
        is_right = job.is_clean and runs(where / "rst") == "a16"
        require(is_right or sheaf, f"MPI alone: {job}")
verdict(is_right, f"the job: {job}, and the file: {runs(where / 'rst')}")
