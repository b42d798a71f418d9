#!/usr/bin/python3
"""A command's exit status is the same whether or not anybody reads its standard error, as after `2>&1 | head`."""
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, Folder, verdict

folder = Folder()
reading, writing = os.pipe()
os.close(reading)


def status(*words):
    return subprocess.run([RELEASE / "sheaf", *words], stderr=writing, env=os.environ | folder.env, check=False).returncode


statuses = [
    status("run", "-n", "2", "--", "sh", "-c", "exit 75"),
    status("verify", "none"),
    status("run", "-n", "2", "--", RELEASE / "sheaf", "verify", "none"),
]
verdict(statuses == [75, 1, 1], f"the statuses are {statuses}")
