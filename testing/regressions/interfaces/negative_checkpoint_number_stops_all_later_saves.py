#!/usr/bin/python3
"""Rows 70 and 5, and sheaf.h: checkpoints are numbered from 1. A Fortran model that has saved 10 and 20 saves under the numbers -2 and
-1, as in a spin-up. Those must be INVALID. They are committed as 2^64 - n, push out 10 and 20, and every later save gets CONFLICT.
CONTROL=1 gives 0 for both."""
import json
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Folder, NAMES, RELEASE, SCRATCH, run, verdict  # noqa: E402
from common import HERE  # noqa: E402

run("gfortran", "-J", SCRATCH, "bindings/fortran/sheaf.f90", HERE / "numbered.f90", "-o", SCRATCH / "model",
    f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}")
steps, wrong = [10, 20, *([0, 0] if os.environ.get("CONTROL") else [-2, -1]), 30], {}
with Cluster(5) as cluster:
    for kind, store in {"folder": Folder(), "servers": cluster}.items():
        statuses = [NAMES[int(word)] for word in run(SCRATCH / "model", *steps, **store.env).split()]
        kept = [it["number"] for file in json.loads(store.sheaf("ls", "--json").stdout)["files"] for it in file["checkpoints"]]
        if statuses != ["OK", "OK", "INVALID", "INVALID", "OK"]:
            wrong[kind] = statuses, kept
verdict(not wrong, f"saves of {steps} gave, and left: {wrong}" if wrong else "numbers below 1 are INVALID")
