#!/usr/bin/python3
"""CONTRACT: an error exit leaves a file in doubt if HDF5 made its last close, and the last undoubted version is kept and named. An
exception closes the file after one field. Its handler removes the half with MPI_File_delete, and the job exits with 1. The restart is
refused, and the user runs the one command that brings data back. That must lead to the whole save, or to a refusal. The control's handler
deletes nothing."""
import os
import re

from acts import Run
from steps import Cluster, require, verdict

wrong = []
with Cluster(servers=4, aggregators=1) as cluster:
    for route in "ordinary", "flat", "segments", "servers":
        run = Run(route, cluster)
        run.job("h5save:rst:a")
        run.job("h5read:rst", "h5half:rst:b", *[] if os.environ.get("CONTROL") else ["delete:rst"], "exit:1")
        require(run.job("h5read:rst") == "h5read=refused", f"{route}: the restart is not refused")
        is_warned = re.search("may lack|may mix", run.said)
        back = re.search(r"`(sheaf rm \S+ --after \d+)`|, run: (.*)", run.said) or re.search(r"`(sheaf accept \S+)`", run.said)
        run.sh(back[1] or back[2])
        if (found := run.job("h5read:rst")) not in ("h5read=aaa", "h5read=refused") and not is_warned:
            wrong.append(f"{route}: {found}")
verdict(not wrong, "; ".join(wrong) or "the way back leads to the whole save")
