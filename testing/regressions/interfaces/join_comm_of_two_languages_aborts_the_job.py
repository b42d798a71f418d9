#!/usr/bin/python3
"""Rows 4 and 26: all ranks get one status from a join, and the library never aborts its host. A coupled model has a component in C and
one in Fortran. As docs/coupled.md says, both call sheaf_join_comm on the world's communicator. They must join, under each MPI and in each
order."""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from common import HERE, SCRATCH, attempt, run  # noqa: E402
from kit import Folder, MPIEXEC, NAMES, RELEASE, verdict  # noqa: E402

link, failed = [f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}"], []
for mpi, mpiexec in MPIEXEC.items():
    built = {"C": SCRATCH / f"c.{mpi}", "Fortran": SCRATCH / f"fortran.{mpi}"}
    run(f"mpicc.{mpi}", "-Iinclude", HERE / "joins_world.c", "-o", built["C"], *link)
    run(f"mpif90.{mpi}", "-J", SCRATCH, "bindings/fortran/sheaf.f90", "bindings/fortran/sheaf_mpi.f90", HERE / "joins_world.f90",
        "-o", built["Fortran"], *link)
    for first, second in zip(built, built if os.environ.get("CONTROL") else reversed(built), strict=False):
        done = attempt(*mpiexec, "-n", 1, built[first], ":", "-n", 1, built[second], **Folder(SHEAF_LATENESS="15").env)
        statuses = [NAMES[int(line.split()[1])] for line in done.stdout.splitlines() if line.startswith("joined")]
        if done.returncode or statuses != ["OK", "OK"]:
            failed.append(f"{mpi}, {first} and {second}: exit status {done.returncode}, joins {statuses}")
verdict(not failed, "; ".join(failed) or "all have joined")
