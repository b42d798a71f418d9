#!/usr/bin/python3
"""Row 26: the library never aborts its host. A model traps floating-point underflow. Under SHEAF_COMPRESS=on it saves zeros once, and then
2,600 times bytes that do not shrink. It must live to its end."""
import os
import signal
import tempfile
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE, attempt, require  # noqa: E402
from kit import Folder, RELEASE, compiled, verdict  # noqa: E402

model = compiled(HERE / "traps_underflow.c", "-Iinclude", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", "-lm")
# In memory, so that the saves wait for no disk.
with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
    done = attempt(model, 2600, 0 if os.environ.get("CONTROL") else 1, timeout=600, **Folder(path, SHEAF_COMPRESS="on").env)
require(done.returncode <= 0, f"a call has failed: {done.stderr[-300:]}")
ending = signal.Signals(-done.returncode).name if done.returncode else "status 0"
verdict(done.returncode == 0, f"the model ends with {ending} after {len(done.stdout.split())} saves")
