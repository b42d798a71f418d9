#!/usr/bin/python3
"""CONTRACT: an error exit leaves a file in doubt if HDF5 made its last close. A model's error path closes the file after one field. It then
ends as Fortran's `stop 'message'` does, with 0 and without MPI_Finalize, or as Python's os._exit(1) does. The launcher reports a failure,
and nobody was killed. The restart must not read the half.
Nor may it if a signal is blocked, or if that is a signal's handler. The control calls exit(1)."""
import os

from acts import Run
from steps import verdict

wrong = []
for route in "ordinary", "flat", "segments":
    with_signals = ["block _exit:1", "signal"] if route == "ordinary" else []
    for ending in ["exit:1"] if os.environ.get("CONTROL") else ["stop", "_exit:1", *with_signals]:
        run = Run(route)
        run.job("h5save:rst:a")
        run.job("h5half:rst:b", *ending.split())
        if (found := run.job("h5read:rst")) not in ("h5read=refused", "h5read=aaa"):
            wrong.append(f"{route}, {ending}: {found}")
verdict(not wrong, "; ".join(wrong) or "every restart is refused")
