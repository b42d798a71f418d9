#!/usr/bin/python3
"""Promise 48. A model that uses HDF5's subfiling driver has saved without Sheaf. Nothing can protect such a file, so under SHEAF_PATHS
its saves must be refused, and it must still restart from the last one. SUBFILING_HDF5 names where HDF5
1.14 is installed, built for Open MPI with -DHDF5_ENABLE_SUBFILING_VFD=ON. CONTROL=1 uses the MPI-IO driver."""
from every_store import Paths
from steps import HERE, Launch, Plain, compiled, fixture, require, verdict

prefix, paths = fixture("SUBFILING_HDF5"), Paths()
program = compiled(HERE / "hdf5_subfiling.c", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lhdf5",
                   cc="mpicc.openmpi")


def outcome(store, file, value):
    with Launch(store, [program, paths.dir / file, value], 2) as job:
        require(job.ends(), "a job did not end")
        return "fails" if job.process.returncode else job.out().strip() or "succeeds"


plain = [outcome(Plain, "old.h5", value) for value in (1, 2, 0)]
require(plain == ["succeeds", "succeeds", "2"], f"without Sheaf: {plain}")
found = {"save": outcome(paths, "old.h5", 3), "restart": outcome(paths, "old.h5", 0), "restart without Sheaf": outcome(Plain, "old.h5", 0),
         "new file": outcome(paths, "new.h5", 1)}
verdict(list(found.values()) == ["fails", "2", "2", "fails"], found)
