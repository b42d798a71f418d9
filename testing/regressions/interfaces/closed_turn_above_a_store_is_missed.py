#!/usr/bin/python3
"""Promises 12 and 34. A colleague, whose umask closes DIR/.sheaf, saves 2 as `run/f` of his store DIR. The commit is slow.
If the owner of DIR/run saves 3 through that store meanwhile, the first save must fail."""
from slow_save_above import *

require(not trouble(COLLEAGUE, "022", 0o755, True), "the control failed")
both = trouble(COLLEAGUE, "027", 0o755, True)
verdict(not both, "both saves succeeded" if both else "one of the two saves succeeded")
