#!/usr/bin/python3
"""Promise 8. As recover_deletes_a_backup_from_before_a_server_was_added, but none is added, and one of the four is not put back."""
import os
import sys
from pathlib import Path

os.execv(sys.executable, [sys.executable, "-B", Path(__file__).with_name("recover_deletes_a_backup_from_before_a_server_was_added.py"), "4", "0", "1"])
