#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5, all ranks call
exit(2). The destructor of a thread-local object calls H5close. The control has no such object."""
from hdf5_endings import *

program, closer = build("-shlib"), compiled(HERE / "thread_local_closer.c", "-shared", "-fPIC")
require(restart_after(program, "exit", "") == "1 1", "the control went wrong")
judge({route: restart_after(program, "exit", prefix, [closer]) for route, prefix in ROUTES.items()})
