#!/usr/bin/python3
"""Promises 49, 50 and 53: all ranks get the same result from a close. Under SHEAF_PATHS one rank of a PnetCDF job writes in independent mode.
Then either another job saves the file, or that write has failed at a limit on the file's size. ncmpi_close must end, with an error on both ranks.
In the controls nothing goes wrong, or the layer is not loaded."""
from rig import *

model = compiled(HERE / "pnetcdf_independent.c", "-lpnetcdf", cc="mpicc.openmpi")


def closes(trouble, sheaf=True):
    where, gate = folder(), folder() / "gate"
    job = Mpi("ompio", 2, where, [model, trouble, gate], sheaf)
    reaches(gate)
    if trouble == "rival":
        require(Mpi("mpich", 1, where, "open,0,world,wc,rst put,0,r,0,8 close,0", sheaf).wait().is_clean, "the rival failed")
    gate.touch()
    return job.wait(60).outcomes("close") + ["hung"] * job.hung


require(closes("none") == closes("limit", sheaf=False) == ["ok", "ok"], "a control went wrong")
found = {trouble: closes(trouble) for trouble in ["limit", "rival"]}
verdict(all(each == ["failed", "failed"] for each in found.values()), f"the closes gave {found}")
