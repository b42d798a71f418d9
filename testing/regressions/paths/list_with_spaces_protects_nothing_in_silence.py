#!/usr/bin/python3
"""Rows 48, 102 and 103: the previous file stays whole, a value is read as typed, and a senseless one is refused. SHEAF_PATHS has two globs
with a space between them, as a shell takes them, or a semicolon. The layer matches nothing, and says so only at `MPI_Finalize`. So a job
that dies leaves half of each version, without a word. With CONTROL=1 they have a comma or a colon between them."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import KIT, MPIEXEC, Folder, attempt, compiled, layer, require, verdict

SEPARATORS = [", ", ":"] if os.environ.get("CONTROL") else [" ", ";"]
program, problems = compiled(KIT / "mpi_steps.c", cc="mpicc.mpich"), []
for separator in SEPARATORS:
    folder = Folder().dir
    file, written = folder / "ocean.rst", folder / "written"
    file.write_bytes(before := b"\1" * 4000)
    job = attempt(*MPIEXEC["mpich"], "-n", 2, "env", f"LD_PRELOAD={layer('mpich')}", program, file, "open", "write:2:0:1000", "sync",
                  f"sh:touch {written}", "crash", SHEAF_PATHS=f"{folder}/*.nc{separator}{folder}/*.rst")
    require(written.exists(), f"the job did not get to its crash: {job.stderr}")
    if file.read_bytes() != before and "SHEAF_PATHS" not in job.stderr:
        problems.append(f"with {separator!r} the previous file is torn, and nothing was said")
verdict(not problems, "; ".join(problems) or "the previous file is whole, or the list was refused")
