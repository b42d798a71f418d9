#!/usr/bin/python3
"""The guide's way to link the layer, ahead of every other library. Here a shared library does so, and the program links only that,
so the C library is loaded before the layer. A save must still be committed. In the control the layer is preloaded too."""
from steps import *


def saved(mpi, **env):
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    run(f"mpicc.{mpi}", "-shared", "-fPIC", HERE / "model_library.c", "-Wl,--no-as-needed", layer(mpi), "-o", where / "libmodel.so")
    run("cc", "-DPROGRAM", HERE / "model_library.c", where / "libmodel.so", "-o", where / "program")
    settings = {key: value for key, value in store.env.items() if key.startswith("SHEAF")}
    with Launch(Plain(), [where / "program", "sheaf:restart"], 2, mpi, **settings, **env) as job:
        require(job.ends(), "the job did not end")
        return job.process.returncode, exported(store, "restart")


require(all(saved(mpi, LD_PRELOAD=layer(mpi)) == (0, "a*1") for mpi in MPIEXEC), "the control went wrong")
found = {mpi: saved(mpi) for mpi in MPIEXEC}
verdict(set(found.values()) == {(0, "a*1")}, f"the job's status, and its checkpoint: {found}")
