#!/usr/bin/python3
"""A limit of promise 49. Each of two ranks has its own handle on one file. The file system fails all of rank 0's calls from just before its close,
which fails. Rank 1 cannot tell that from an open handle. Its close may commit all that both wrote, or nothing."""
from cut_off import *

found = after_a_cut_off_close("self", 2)
verdict(found in ["a8b8", "o16"], f"the file has {found}")
