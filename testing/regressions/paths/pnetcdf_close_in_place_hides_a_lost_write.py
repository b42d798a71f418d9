#!/usr/bin/python3
"""Promises 47 and 53. Two ranks each open a file alone with PnetCDF, and rank 0 writes and closes. Rank 1 then writes in independent mode. Its ncmpi_close must fail
if that write fails, if its sync fails, or if another program has replaced the file by a rename. In the controls nothing goes wrong."""
from concurrent.futures import ThreadPoolExecutor

from rig import *

TRIP = shim(HERE / "trip.c")


def last_close(model, trouble):
    where, gate = folder(), folder() / "gate"
    require(Mpi("ompio", 1, where, [model, "rst"]).wait(120).is_clean, "the file was not made")
    draft = f"{where}/sheaf-incomplete/rst.{'?' * 16}"
    fault = {"write": f"write 0 5 {draft}", "fsync": f"fsync 0 5 {draft}"}
    job = Mpi("ompio", 2, where, [model, "rst", gate], preload=[TRIP], each={1: {"TRIP": fault.get(trouble, "")}})
    reaches(gate)
    require("tripped" not in job.err, "the fault came too soon")
    if trouble == "replaced":
        os.rename(shutil.copy(where / "rst", where / "copy"), where / "rst")
    gate.touch()
    require(job.wait(120).is_clean and ("tripped" in job.err) == (trouble in fault), f"{trouble}: {job}: {job.err[:200]}")
    return job.outcomes("put")[1], job.outcomes("close")[1], (where / "rst").read_bytes()[-4:].decode()


def wrong(linking, library):
    model = SCRATCH / linking
    run("mpicc.openmpi", HERE / "pnetcdf_each_alone.c", "-o", model, library)
    require(last_close(model, "none") == ("ok", "ok", "ABoo"), "a control went wrong")
    found = {trouble: last_close(model, trouble) for trouble in ["write", "fsync", "replaced"]}
    return [f"{linking}, {trouble}: {it}" for trouble, it in found.items() if it[1] != "failed"]


with ThreadPoolExecutor(2) as pool:
    found = sum(pool.map(wrong, ["static", "shared"], ["-l:libpnetcdf.a", "-lpnetcdf"]), [])
verdict(not found, f"rank 1's put, its close, and the cells: {found}" if found else "each close failed")
