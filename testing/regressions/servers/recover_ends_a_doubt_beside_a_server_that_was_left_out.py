#!/usr/bin/python3
"""Promise 8. As recover_ends_a_restored_servers_doubt, but the last of the four servers is not put back. The recovery takes its copy.
The backup must be readable or set aside, not deleted."""
import os
import sys
from pathlib import Path

os.execv(sys.executable, [sys.executable, "-B", Path(__file__).with_name("recover_ends_a_restored_servers_doubt.py"), "1", "1"])
