#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5, all ranks call
exit(2). HDF5 is linked statically, and the program has been stripped of its symbols."""
from hdf5_endings import *

program = build("-noshlib")
run("strip", program)
judge({route: restart_after(program, "exit", prefix) for route, prefix in ROUTES.items()})
