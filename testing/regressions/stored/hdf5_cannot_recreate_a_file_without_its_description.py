#!/usr/bin/python3
"""Promise 10: a lost file costs only the checkpoints whose directories hold it. The newest checkpoint of an HDF5 file loses its
description. H5Fcreate, which asks for the size before it truncates, must make the file anew. H5Fopen must fail, and a program that
asks for the size must not be given a guess."""
from steps import *

program = compiled(HERE / "hdf5_file.c", *run("pkg-config", "--cflags", "--libs", "hdf5-openmpi").split(), cc="mpicc.openmpi")
folder = Folder()


def succeeds(verb):
    with Launch(folder, [program, verb, "sheaf:f"], 2) as job:
        return job.ends() and job.process.returncode == 0


require(succeeds("create"), "the first file was not made")
(folder.dir / "f.sheaf/1/description").unlink()
has_size = not all(take(folder, ["open a world new sheaf:f", "size a => size", "close a"]).of("size"))
found = {"size": has_size, "open": succeeds("open"), "create": succeeds("create"), "open anew": succeeds("open")}
verdict(list(found.values()) == [False, False, True, True], f"what succeeds: {found}")
