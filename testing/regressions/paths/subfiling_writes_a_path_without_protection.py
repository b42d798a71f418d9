#!/usr/bin/python3
"""Promise 48. HDF5's subfiling driver writes its data past MPI-IO, so nothing can protect it. Its open of a file under SHEAF_PATHS for
writing must fail, say why, and leave the file. It must still be able to read."""
from rig import Mpi, folder, program, runs, verdict

model, where = program("mpich", "subfiling_stub.c"), folder(rst=b"o" * 16)
writer, reader = (Mpi("mpich", 2, where, [model, mode]).wait(100) for mode in "wr")
found = writer.outcomes("open"), reader.outcomes("open"), runs(where / "rst")
is_right = found == (["refused"] * 2, ["ok"] * 2, "o16") and "subfiling driver" in writer.err
verdict(is_right, f"the writer's opens, the reader's and the file: {found}")
