#!/usr/bin/python3
"""Promise 26: "The library never exits or aborts its host". A close fails for lack of descriptors, so no temporary file can be opened
either. The program's own error handler must be called once, and the program go on."""
from rig import *

wrong = []
for flavour, more in itertools.product(FLAVOURS, [[], ["many"]]):
    job = Mpi(flavour, 1, folder(rst=b"o"), [program(flavour, "own_handler.c"), *more]).wait(120)
    require("cannot commit" in job.err or job.process.returncode != 0, f"{flavour}: the close did not fail")
    if job.outcomes("close") != ["ERR"] or job.outcomes("calls") != ["1"]:
        wrong.append(f"{flavour}: {job}, and the handler's calls: {job.outcomes('calls')}")
verdict(not wrong, "; ".join(wrong) or "the handler was called, and the program went on")
