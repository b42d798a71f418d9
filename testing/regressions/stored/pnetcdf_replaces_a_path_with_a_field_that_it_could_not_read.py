#!/usr/bin/python3
"""Promises 47 and 49: a draft that lacks bytes never replaces a good file. Under Open MPI, a job adds an attribute to an ordinary file, so
PnetCDF has to move a field. One read of the draft gives EIO. Whether or not the job fails, the field must stay whole.
CONTROL=1 has no fault."""
import errno
import os
import re

from every_store import Paths, name_in
from steps import HERE, Launch, compiled, layer, require, shim, verdict

store = Paths()
program = compiled(HERE / "pnetcdf_longer_header.c", "-lpnetcdf", cc="mpicc.openmpi")


def do(action, **settings):
    with Launch(store, [program, action, name_in(store, "f")], 2, **settings) as job:
        require(job.ends() and job.process.returncode == 0, f"a job failed: {job.err()[-300:]}")
        return sorted(re.findall(r"<(ok|failed|wrong)>", job.out()))


def second_read_fails():
    """The fault must lie beneath the layer, as a disk does."""
    return {"preload": [layer("openmpi"), shim(HERE.parent / "paths/trip.c")], "TRIP": f"read 1 {errno.EIO} *sheaf-incomplete/f.*"}


require(do("save") == ["ok", "ok"], "the save failed")
changed, found = do("enddef", **{} if os.environ.get("CONTROL") else second_read_fails()), do("check")
left = sorted(path.name for path in store.dir.rglob("*") if path.is_file())
verdict(found == ["ok", "ok"], f"ncmpi_enddef and the close gave {changed}, the field is {found}, and the folder has {left}")
