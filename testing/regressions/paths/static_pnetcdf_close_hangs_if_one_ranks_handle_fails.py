#!/usr/bin/python3
"""Promises 49 and 50. One rank of a job with a static PnetCDF writes in independent mode, and that fails at a limit on the file's size.
ncmpi_close must end on both ranks, as it does without the layer."""
from rig import *

model = compiled(HERE / "pnetcdf_independent.c", "-l:libpnetcdf.a", cc="mpicc.openmpi")
for sheaf in [False, True]:
    job = Mpi("ompio", 2, folder(), [model, "limit", folder(gate=b"") / "gate"], sheaf).wait(20)
    has_ended = not job.hung and len(job.outcomes("close")) == 2
    require(has_ended or sheaf, f"MPI alone: {job}")
verdict(has_ended, f"the job: {job}, and the closes gave {job.outcomes('close')}")
