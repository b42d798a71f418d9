#!/usr/bin/python3
"""Rows 26 and 5: the library never aborts its host, and a bad argument is INVALID on all ranks. A model traps floating-point exceptions,
and gives all its arrays one _FillValue, whatever their type. The save must succeed or be INVALID."""
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE, require  # noqa: E402
from kit import Folder, RELEASE, compiled, verdict  # noqa: E402

INT32, FLOAT32, FLOAT64 = 3, 9, 10
cases = {
    "NaN for int32": (INT32, "7ff8000000000000"),
    "huge(1d0) for float32": (FLOAT32, "7fefffffffffffff"),
    "a signalling NaN for float64": (FLOAT64, "7ff4000000000000"),
}
model = compiled(HERE / "traps_fill_value.c", "-Iinclude", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", "-lm")
endings = {name: Folder().sheaf("run", "-n", 2, "--", model, *case).returncode for name, case in cases.items()}
require(2 not in endings.values(), "the model has not joined")
verdict(not any(endings.values()), f"exit statuses, of which {128 + signal.SIGFPE} is SIGFPE: {endings}")
