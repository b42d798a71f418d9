#!/usr/bin/python3
"""Rows 29 and 9: a catalog that was recovered from replaced hosts does not overrule the real servers."""
import os
import sys
from pathlib import Path

script = Path(__file__).with_name("old_hosts_vouch_for_an_old_catalog.py")
os.execve(sys.executable, [sys.executable, script], os.environ | {"LOST": "1"})
