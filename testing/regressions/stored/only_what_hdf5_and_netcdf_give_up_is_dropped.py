#!/usr/bin/python3
"""Promises 47 and 48: a close that succeeds has committed, and one that a library makes to give up a new file leaves the previous one.
Beside nc_abort of a new file, and an H5Fcreate that fails, are saves and deletions that look alike, and must take effect."""
from steps import *

HDF5 = subprocess.check_output(["pkg-config", "--cflags", "--libs", "hdf5-openmpi"], text=True).split()
program = compiled(HERE / "second_thoughts.c", *[f"-I{it}" for it in glob.glob("/usr/lib/*/netcdf/mpi/include")], "-lnetcdf_mpi", *HDF5,
                   cc="mpicc.openmpi")
CASES = [("create abort", "missing"), ("refused", "missing"), ("create put1 abort", "missing"),
         ("create put1 close", "1"), ("create abort", "1"), ("refused", "1"),
         ("create put2 abort", "1"), ("create enddef put2 redef abort", "1"), ("open put2 redef abort", "2"), ("refused create put1 close", "1"),
         ("create abort create put2 handler close", "2"),
         ("refused delete", "missing"), ("create put1 close create abort delete", "missing"), ("refused empty", "empty")]
wrong = {}
for prefix, cases in ("sheaf:", CASES), ("", CASES + [("create put1 close create abort remove", "missing")]):
    for ranks in 1, 2:
        where = Path(tempfile.mkdtemp(dir=SCRATCH))
        steps = [step for case, _ in cases for step in [*case.split(), "show"]]
        with Launch(Folder(), [program, f"{prefix}restart.nc", *steps], ranks, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends(), "the job did not end")
            if job.process.returncode != 0 or job.out().split() != [wanted for _, wanted in cases]:
                wrong[prefix, ranks] = job.out().split(), job.err()[-300:]
verdict(not wrong, f"what differs from {[wanted for _, wanted in CASES]}: {wrong}")
