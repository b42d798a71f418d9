#!/usr/bin/python3
"""Promise 49. Ranks 0 and 1 share a handle on a file, and rank 2 has its own. The file system fails all of rank 0's calls from just
before the pair's close, which fails. Rank 2's close must not commit the pair's bytes."""
from cut_off import *

found = after_a_cut_off_close("pair", 3)
verdict("a" not in found, f"the file has {found}")
