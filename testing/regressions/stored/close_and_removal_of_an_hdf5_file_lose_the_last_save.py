#!/usr/bin/python3
"""A limit: in a stripped static program, nc_abort is a close and a removal. The version that the close has replaced on an ordinary path
must then outlast a job that fails. Debian has no static netCDF for MPI, so the program makes those two calls itself."""
from hdf5_endings import Run, hdf5_program, require, run, verdict

program = hdf5_program("hdf5_last_steps.c", linking="static")
run("strip", program)
saves = Run(program, "")
saves.job(1, "create a b close finalize")
saves.job(2, "create close remove finalize exit2")
require(not (saves.dir / saves.name).exists(), "the file was not removed")
found = [saves.job(0, "show finalize", kept).out().strip() for kept in saves.dir.glob("sheaf-incomplete/*.replaced")]
verdict(found == ["1 1"], f"the replaced versions that are kept: {found}")
