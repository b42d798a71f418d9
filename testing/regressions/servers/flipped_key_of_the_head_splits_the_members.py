#!/usr/bin/python3
"""Promises 7 and 8. As flipped_version_of_the_head_splits_the_members, but the bit flips in the head's key, so that one member has no head."""
import os
import runpy
from pathlib import Path

os.environ |= {"SPOILED_KEY": "head", "SPOILED_PART": "key"}
runpy.run_path(str(Path(__file__).with_name("flipped_version_in_etcd_splits_the_members.py")))
