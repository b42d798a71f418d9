#!/usr/bin/python3
"""A limit of promises 26 and 50. An MPICH job is given a -nameserver that has died. The program publishes no name, and runs without the layer.
With it the job may end, and must then leave the file as it was."""
import socket

from rig import *

with socket.socket() as refusing:
    refusing.bind(("127.0.0.1", 0))
    launcher = ["-nameserver", f"127.0.0.1:{refusing.getsockname()[1]}"]
    for sheaf in [False, True]:
        where = folder(rst=b"o" * 16)
        job = Mpi("mpich", 2, where, "open,0,world,wc,rst write,0,a,0,8 close,0", sheaf, launcher=launcher).wait()
        is_right = job.is_clean and runs(where / "rst") == "a16"
        require(is_right or sheaf, f"MPI alone: {job}")
has_ended_harmlessly = not job.hung and job.process.returncode != 0 and runs(where / "rst") == "o16"
verdict(is_right or has_ended_harmlessly, f"the job: {job}, and the file: {runs(where / 'rst')}")
