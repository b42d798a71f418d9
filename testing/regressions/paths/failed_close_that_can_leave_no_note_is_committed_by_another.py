#!/usr/bin/python3
"""Promise 49. Each of two ranks has its own handle on one file. The file system fails all of rank 0's calls from just before its close,
which fails. Rank 1's close must not commit rank 0's bytes."""
from cut_off import *

found = after_a_cut_off_close("self", 2)
verdict("a" not in found, f"the file has {found}")
