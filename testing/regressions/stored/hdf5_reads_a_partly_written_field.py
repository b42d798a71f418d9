#!/usr/bin/python3
"""Promises 138 and 89: an unchanged HDF5 program works, and reads what it has written. It writes a part of a field, and reads all of it
back before any flush. The read passes the file's end, the layer gives a short count, and HDF5 then zeroes the tail of the buffer as if
that were dense and in the file's order. ROMIO gives the full count, so the program is right under MPICH. CONTROL=1 flushes first."""
import os

from every_store import name_in, on_every_store
from steps import SCRATCH, Launch, Plain, hdf5_program, require, verdict

PROGRAMS = {linking: hdf5_program("hdf5_reads_a_partly_written_field.c", "mpich", linking) for linking in ("shared", "static")}
RIGHT = "0 wrong cells, 0 in the halo"


def printed_by(store, path, how, linking="shared"):
    with Launch(store, [PROGRAMS[linking], path, how, *["flush"] * bool(os.environ.get("CONTROL"))], 2, "mpich") as job:
        require(job.ends() and job.process.returncode == 0, f"the job failed: {job.err()[-300:]}")
        return job.out().strip()


def problems_of(store):
    found = {(how, linking): printed_by(store, name_in(store, f"{how}.{linking}.h5"), how, linking)
             for how in ("chunks", "halo") for linking in PROGRAMS}
    return [f"{how} gave {text}" for how, text in found.items() if text != RIGHT]


require(all(printed_by(Plain(), SCRATCH / "plain.h5", how) == RIGHT for how in ("chunks", "halo")), "it is wrong under plain MPI")
problems = on_every_store(problems_of)
verdict(not problems, "; ".join(problems) or "every written cell came back")
