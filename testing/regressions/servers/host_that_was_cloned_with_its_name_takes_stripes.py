#!/usr/bin/python3
"""Rows 82 and 2: no commit counts on a replaced server, even if its successor has both its name and a copy of its folder."""
import os
import sys
from pathlib import Path

script = Path(__file__).with_name("replaced_host_of_the_same_name_takes_stripes.py")
os.execve(sys.executable, [sys.executable, script], os.environ | {"COPIED": "1"})
