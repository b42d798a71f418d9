#!/usr/bin/python3
"""Promise 138. A program ends 4,000 nonblocking collective writes to an ordinary path with MPI_Waitany.
That must not take far more CPU time than in the control, which lacks the layer."""

from rig import Mpi, folder, program, require, runs, verdict

WRITES = 4000


def seconds(sheaf):
    where = folder()
    job = Mpi("ompio", 1, where, [program("ompio", "many_requests.c"), "rst", WRITES], sheaf).wait(200)
    require(job.is_clean and runs(where / "rst") == f"a{WRITES}", f"the save went wrong: {job}")
    return float(job.outcomes("seconds")[0])


alone, layered = seconds(False), seconds(True)
verdict(layered < 5 * alone + 2, f"the rank took {layered:.1f} s of CPU time, and {alone:.1f} s without the layer")
