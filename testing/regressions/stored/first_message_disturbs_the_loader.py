#!/usr/bin/python3
"""Promise 50. The layer must leave alone a program that opens no file. Its first message is the text of `dlerror`, or is sent by
a thread that a plug-in's constructor waits for. The control has no layer."""
from steps import *

SOURCE = HERE / "loader_and_messages.c"


def printed(store, mpi, *words):
    with Launch(store, [compiled(SOURCE, "-ldl", cc=f"mpicc.{mpi}"), *words], 1, mpi) as job:
        return job.out().strip() if job.ends(60) else "hangs"


for mpi in MPIEXEC:
    plug_in = SCRATCH / f"plug_in.{mpi}.so"
    run(f"mpicc.{mpi}", "-DPLUG_IN", "-shared", "-fPIC", SOURCE, "-o", plug_in)
    for words, start in ([], "/missing.so: "), ([plug_in], "loaded"):
        require(printed(Plain, mpi, *words).startswith(start), "the control went wrong")
        found = printed(Folder(), mpi, *words)
        if not found.startswith(start):
            verdict(False, f"{mpi}: {found!a} in place of {start!a}")
verdict(True, "the messages are as without the layer")
