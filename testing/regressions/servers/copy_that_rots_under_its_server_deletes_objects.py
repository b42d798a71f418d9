#!/usr/bin/python3
"""Promise 8. As damaged_copy_passes_for_a_torn_one, but the servers run on, and the bit flips in a later record."""
import os
import runpy
from pathlib import Path

os.environ["RUNNING"] = "1"
runpy.run_path(str(Path(__file__).with_name("damaged_copy_passes_for_a_torn_one.py")))
