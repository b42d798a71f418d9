#!/usr/bin/python3
"""Rows 449, 450 and 506: `copy` works in a folder and on servers and keeps the name, and only `sheaf rm PATH` makes a model start from
nothing.

A model under SHEAF_FILES has saved RUN/m.rst in a folder. The operator moves it to servers with `sheaf copy RUN/m.rst --to CLUSTER`, which
succeeds. The model's first open there says to move the ordinary file away. Once that is done, it is told that there is no such file, and
starts cold: the copy is named `m.rst`, and the model asks for `RUN/m.rst`.
The other way, a file that such a model has saved on servers cannot be copied to an archive at all.
With CONTROL=1 the same is done by `export` and `import`.
"""
import os

from steps import SCRATCH, Cluster, Folder, require, take, verdict

CONTROL = os.environ.get("CONTROL")


def saves(store, place):
    job = take(store, ["open a world new m.rst", "write_all a 0+ 200 a", "close a"], mpi="mpich", cwd=place, SHEAF_FILES="*.rst")
    require(not job.failures(), f"the save fails: {job.err()}")


def restarts(store, place):
    steps = ["open a world read m.rst", "0: read a 0 400 => read", "close a"]
    return take(store, steps, mpi="mpich", cwd=place, SHEAF_FILES="*.rst")


def moves(path, source, target, place, name):
    if not CONTROL:
        return source.sheaf("copy", path, "--to", place)
    require(source.sheaf("export", path, SCRATCH / "out").returncode == 0, "the export fails")
    return target.sheaf("import", SCRATCH / "out", name)


problems = []
with Cluster(4, 0) as cluster:
    run = Folder()
    path = run.dir / "m.rst"
    saves(run, run.dir)
    require((said := moves(path, run, cluster, cluster.dir, path)).returncode == 0, f"the copy fails: {said.stderr}")
    if "Move it away" in restarts(cluster, run.dir).err():
        path.rename(SCRATCH / "away")
    job = restarts(cluster, run.dir)
    if job.of("read", "found") != ["a*400"]:
        problems.append(f"after the copy to servers the open gives the class {job.lines()[0]['class']} (37 is MPI_ERR_NO_SUCH_FILE)")

    other, archive = Folder().dir, Folder()
    saves(cluster, other)
    if (said := moves(other / "m.rst", cluster, archive, archive.dir, "m.rst")).returncode:
        problems.append(f"the copy to an archive fails: {said.stderr.strip()}")
verdict(not problems, "; ".join(problems) or "the model finds its restart, and it can be archived")
