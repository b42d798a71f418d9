#!/usr/bin/python3
"""Promises 7 and 8. As flipped_version_of_the_head_splits_the_members, but the recovery and the exports come only once the damaged
member has been found out."""
import os
import runpy
from pathlib import Path

os.environ["AWAITS_REPLACEMENT"] = "1"
runpy.run_path(str(Path(__file__).with_name("flipped_version_of_the_head_splits_the_members.py")))
