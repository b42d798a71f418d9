#!/usr/bin/python3
"""Promises 47 and 53. A program writes only in PnetCDF's independent mode, so the handle that ncmpi_close closes last has changed nothing.
That close must still bring the writes to the file's other hard link while another writer is open. It must fail if another job saves the file between its two
handles, or saves a stored file after another open has committed those writes. An open that has written nothing must close. The controls have no rival."""
from concurrent.futures import ThreadPoolExecutor

from rig import *


def case(model, path, steps, has_rival):
    """The steps that have failed, and the cells under a second name during the pause."""
    where, store, gate = folder(), folder(), folder() / "gate"

    def start(steps):
        return Mpi("ompio", 1, where, [model, path, gate, *steps.split()], SHEAF_STORE=store, SHEAF_INTERFACE="lo",
                   SHEAF_UPDATES="rst")

    require(start("make").wait(120).outcomes("make") == ["ok"], "the file was not made")
    is_linked = "open2" in steps
    if is_linked:
        os.link(where / path, where / "twin")
    job = start(steps)
    reaches(gate)
    cells = (where / "twin").read_bytes()[-4:].decode() if is_linked else None
    if has_rival:
        require(start("open3 put3 close3").wait(120).outcomes("close3") == ["ok"], "the rival failed")
    gate.touch()
    require(job.wait(120).is_clean, f"{steps}: {job}: {job.err[:200]}")
    return [step for _, step, outcome in job.lines if outcome != "ok"], cells


BETWEEN = "open0 open1 put0 stall0 close1"
COVERED = "open0 open1 put0 put1 close1 pause close0"
CASES = [("rst", "open0 open1 open2 put1 close1 put0 close0 pause close2", False, ([], "ABoo")),
         ("rst", BETWEEN, False, ([], None)), ("rst", BETWEEN, True, (["stall0"], None)),
         ("sheaf:rst", COVERED, False, ([], None)), ("sheaf:rst", COVERED, True, (["close0"], None))]


def wrong(path, steps, has_rival, expected):
    found = case(model, path, steps, has_rival)
    return [f"{path}, {steps}{', with a rival' * has_rival}: {found}"] * (found != expected)


model = compiled(HERE / "pnetcdf_several_opens.c", "-lpnetcdf", "-ldl", cc="mpicc.openmpi")
with ThreadPoolExecutor(3) as pool:
    found = sum(pool.map(wrong, *zip(*CASES)), [])
verdict(not found, "; ".join(found) or "each close answered for its writes")
