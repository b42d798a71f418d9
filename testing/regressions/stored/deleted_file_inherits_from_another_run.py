#!/usr/bin/python3
"""Promise 4, and MPI_File_delete. Under SHEAF_FROM a job deletes a file and creates it again, as programs do in order to start from
nothing. The new file must have none of the other run's bytes, and that run must keep them. In the control the job deletes nothing."""
from steps import *

CREATE = ["open a world new sheaf:f", "write_all a 0+ 4 n", "close a"]
DELETE = ["meet", "0: delete sheaf:f", "meet"]
other = Folder()
require(not take(other, ["open a world new sheaf:f", "write_all a 0+ 1000 o", "close a"]).failures(), "the other run failed")


def after(*jobs):
    own = Folder(SHEAF_FROM=str(other.dir))
    for steps in jobs:
        take(own, steps)
    return exported(own, "f")


require(after(CREATE) == "n*8 o*1992", "the control went wrong")
found = [after(DELETE + CREATE), after(CREATE + DELETE + CREATE), after(["open r world read sheaf:f", "read_all r 0 8", "close r"] + DELETE + CREATE)]
verdict(found == ["n*8"] * 3 and exported(other, "f") == "o*2000", f"the new files have {found}")
