#!/usr/bin/python3
"""Promises 7 and 8. As flipped_version_in_etcd_splits_the_members, but the bit flips in the version of the catalog's head,
which every swap expects, those of a recovery too."""
import os
import runpy
from pathlib import Path

os.environ["SPOILED_KEY"] = "head"
runpy.run_path(str(Path(__file__).with_name("flipped_version_in_etcd_splits_the_members.py")))
