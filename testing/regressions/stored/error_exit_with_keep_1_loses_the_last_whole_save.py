#!/usr/bin/python3
"""CONTRACT: while a file is in doubt, keep and name the last version that was not. docs/mpiio.md: "whatever SHEAF_KEEP is". With
SHEAF_KEEP=1 an exception closes an HDF5 file after its first field, and the job exits with 1. The refusal must lead back to the save
that the job began with. The control keeps 2."""
import os
import re

from acts import Run
from steps import Cluster, require, verdict

wrong = []
with Cluster(servers=4, aggregators=1, flags=[]) as cluster:
    for route in "flat", "segments", "servers":
        run = Run(route, cluster, SHEAF_KEEP=2 if os.environ.get("CONTROL") else 1)
        run.job("h5save:rst:a")
        run.job("h5read:rst", "h5half:rst:b", "exit:1")
        require(run.job("h5read:rst") == "h5read=refused", f"{route}: the file is not in doubt")
        back = re.search(r"`(sheaf rm \S+ --after \d+)`", run.said)
        if not back or (run.sh(back[1]), run.job("h5read:rst"))[1] != "h5read=aaa":
            wrong.append(f"{route}: {'no earlier version is kept' if not back else 'going back fails'}")
verdict(not wrong, "; ".join(wrong) or "the last whole save is kept")
