#!/usr/bin/python3
"""Promises 49, 50 and 53. One rank of a job with a static PnetCDF writes in independent mode. That fails at a limit on the file's size, or another job
then saves the file. ncmpi_close must end, with an error on both ranks. In the controls nothing goes wrong, or the layer is not loaded."""
from rig import *

model = compiled(HERE / "pnetcdf_independent.c", "-l:libpnetcdf.a", cc="mpicc.openmpi")
for sheaf in [False, True]:
    job = Mpi("ompio", 2, folder(), [model, "limit", folder(gate=b"") / "gate"], sheaf).wait(20)
    if job.hung or len(job.outcomes("close")) != 2:
        require(sheaf, f"MPI alone: {job}")
        verdict(False, f"the job: {job}, and the closes gave {job.outcomes('close')}")
found = {trouble: pnetcdf_closes(model, trouble) for trouble in ["limit", "rival"]}
require(pnetcdf_closes(model, "none") == pnetcdf_closes(model, "limit", sheaf=False) == ["ok", "ok"], "a control went wrong")
verdict(all(each == ["failed", "failed"] for each in found.values()), f"the closes gave {found}")
