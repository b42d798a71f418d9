#!/usr/bin/python3
"""Promises 48 and 56, and mpiio.md: after exit(2) a file that is left to HDF5's exit handler is not committed. A plug-in has loaded the shared HDF5,
and a profiler that takes over MPI_File_close is loaded before the layer. The control has no profiler."""
from steps import *

flags = run("pkg-config", "--cflags", "--libs", "hdf5-openmpi").split()
plug_in = compiled(HERE / "hdf5_plug_in.c", "-shared", "-fPIC", *flags, cc="mpicc.openmpi")
host = compiled(HERE / "plug_in_host.c", cc="mpicc.openmpi")
profiler = compiled(HERE / "profiler.c", "-shared", "-fPIC", cc="mpicc.openmpi")


def restart(path, *preload):
    folder, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for how in ["save", "fail", "show"]:
        with Launch(folder, [host, plug_in, path, how], 1, preload=preload, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (job.process.returncode == 0) == (how != "fail"), f"{how} went wrong: {job.err()[-300:]}")
    return job.out().strip()


require(restart("f.h5") == "1 1", "the control went wrong")
found = [restart(path, profiler) for path in ["f.h5", "sheaf:f"]]
verdict(found == ["1 1"] * 2, f"the restarts read {found}")
