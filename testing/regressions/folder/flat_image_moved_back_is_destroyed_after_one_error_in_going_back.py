#!/usr/bin/python3
"""Promise 36. A person keeps the image of checkpoint 2 by `mv`, goes back with `sheaf rm --after 1`, and later moves the image back.
The next save must not destroy it. Here the command meets one passing error as it marks that image, or is killed there and run again."""
from moved_back import *


def meet(call, *fault):
    def befall(folder):
        trap = Trap(folder).on(f"{call} *removed*", *fault).on(f"{call} f.sheaf/2/*", *fault)
        # The image is marked under one of its two names, and a hit on either is required below.
        may_not_fire(f"{call} *removed*", f"{call} f.sheaf/2/*")
        folder.sheaf("rm", "f", "--after", 1, **trap.env)
        require(trap.hits(), "the trap was not reached")
    return befall


require(survives(lambda folder: None), "the control failed")
CASES = {"one EIO in reading the mark": meet("getxattr", "fail", errno.EIO), "one EIO in marking": meet("setxattr", "fail", errno.EIO),
         "a kill": meet("setxattr", "kill")}
losses = [what for what, befall in CASES.items() if not survives(befall)]
verdict(not losses, f"the only copy of checkpoint 2 was destroyed after: {losses}")
