#!/usr/bin/python3
"""Promises 12 and 34. Root saves 2 as `run/f` of the store DIR, whose owner may not write DIR/run. The commit is slow.
If the owner of DIR/run saves 3 through that store meanwhile, the first save must fail."""
from slow_save_above import *

require(not trouble(COLLEAGUE, "022", 0o755, True), "the control failed")
both = trouble(0, "022", 0o755, False)
verdict(not both, "both saves succeeded" if both else "one of the two saves succeeded")
