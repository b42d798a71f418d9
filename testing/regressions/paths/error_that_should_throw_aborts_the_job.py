#!/usr/bin/python3
"""Promises 26 and 138: under MPICH, an error on a stored file that has MPI::ERRORS_THROW_EXCEPTIONS throws. The control lacks the layer."""

from rig import Mpi, folder, program, require, verdict

MODEL = program("mpich", "throwing_files.cc", cc="mpicxx")
control = Mpi("mpich", 1, folder(), [MODEL, "rst"], sheaf=False).wait()
require(control.is_clean and control.outcomes("read") == ["ok"], f"the control went wrong: {control}")
job = Mpi("mpich", 1, folder(), [MODEL, "sheaf:rst"], SHEAF_STORE=folder()).wait()
verdict(job.is_clean and job.outcomes("read") == ["ok"], f"the job caught {len(job.lines)} exceptions, and ended with {job}")
