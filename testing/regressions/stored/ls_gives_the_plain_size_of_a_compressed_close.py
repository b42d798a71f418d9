#!/usr/bin/python3
"""Promise 96: STORED in `sheaf ls` is what the declared bytes take. For a file that was written through MPI-IO it is always the plain
size."""
import os

from columns import saved
from kit import verdict

# A small write is not compressed.
_, stored, taken = saved(1024, 64 if os.environ.get("CONTROL") == "1" else 2048)
verdict(abs(stored - taken) < 1 << 20, f"STORED is {stored}, and the checkpoint's files take {taken}")
