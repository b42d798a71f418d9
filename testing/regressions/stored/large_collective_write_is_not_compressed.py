#!/usr/bin/python3
"""Promise 95: `on` always compresses, and MPI-IO's writes are compressed if they are collective and large.
One write of 128 MiB is stored plain once each rank has 131,072 rows. With one row fewer it is compressed."""
import os

from columns import saved
from kit import verdict

size, _, taken = saved(131071 if os.environ.get("CONTROL") == "1" else 131072, 33)
verdict(taken < size / 2, f"{size} bytes of a smooth field take {taken}")
