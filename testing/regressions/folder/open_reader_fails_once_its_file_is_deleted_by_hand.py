#!/usr/bin/python3
"""docs/folder.md: "You can also delete checkpoints, or `ocean.sheaf`, by hand", and an open through MPI-IO holds what it reads.

A job has a file open to read. Its FILE.sheaf is deleted, or its directory is renamed. The read then fails.
With CONTROL=1 the file is removed by `sheaf rm`.
"""
import os

from trap import HERE, RELEASE, Folder, MiB, compiled, image, layer, run, saves, verdict, whole

reader, found = compiled(HERE / "held_reader.c", cc="mpicc.mpich"), []
for command in [f"{RELEASE}/sheaf rm a/f"] if os.environ.get("CONTROL") else ["rm -r a/f.sheaf", "mv a b"]:
    folder = Folder()
    saves(folder, whole(MiB), "a/f", 1)
    words = [reader, "sheaf:a/f", f"cd {folder.dir} && {command}"]
    found.append(run("mpiexec.mpich", "-n", 2, "env", f"LD_PRELOAD={layer('mpich')}", *words, **folder.env).strip())
verdict(set(found) == {f"failed=0 sum={sum(image(MiB, 1))}"}, f"the open readers get {found}")
