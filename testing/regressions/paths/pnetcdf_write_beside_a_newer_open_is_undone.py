#!/usr/bin/python3
"""Promise 55. One rank opens a stored file by itself with PnetCDF, and then all ranks open it. Through its own open that rank
writes every cell in collective mode, and one cell in independent mode. The later write must win. In the control there is no other open."""
from rig import *

model = compiled(HERE / "pnetcdf_opens.c", "-lpnetcdf", cc="mpicc.openmpi")
ORDERS = {"fill1 indep1 put1": "xxxDxxxx", "indep1 collective1 fill1 indep1 put1": "xxxDxxxx", "indep1 put1 collective1 fill1": "xxxxxxxx"}


def cells(order, other_open="world0", other_close="close0"):
    own = " ".join(f"1/{step}" for step in order.split())
    steps = f"make 1/self1 {other_open} {own} 1/close1 barrier {other_close} show"
    job = Mpi("ompio", 2, folder(), [model, "sheaf:rst", "-", *steps.split()], SHEAF_STORE=folder(), SHEAF_INTERFACE="lo").wait(200)
    require(not job.hung and "failed" not in job.out, f"a step failed: {job}")
    return job.outcomes("cells")[0]


require(cells("fill1 indep1 put1", "", "") == "xxxDxxxx", "the control went wrong")
found = {order: cells(order) for order in ORDERS}
verdict(found == ORDERS, f"the cells after each order of writes: {found}")
