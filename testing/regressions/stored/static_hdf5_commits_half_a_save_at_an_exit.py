#!/usr/bin/python3
"""Promises 48 and 56: a job that dies before its close leaves the previous file. Half way through a save with HDF5, all ranks call
exit(2). HDF5 is linked statically, as h5pcc does by default, or its calls pass through a profiler."""
from hdf5_endings import *

static, shared = build("-noshlib"), build("-shlib")
profiler = compiled(HERE / "profiler.c", "-shared", "-fPIC", cc="mpicc.openmpi")
found = {route: restart_after(static, "exit", prefix) for route, prefix in ROUTES.items()}
judge(found | {"profiled": restart_after(shared, "exit", "sheaf:", [profiler])})
