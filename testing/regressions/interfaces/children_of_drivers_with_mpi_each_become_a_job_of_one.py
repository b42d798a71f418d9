#!/usr/bin/python3
"""Row 87: processes that a launcher has numbered never each become a job of one. `sheaf run -n 2` starts a driver that is linked with
Open MPI, and that runs the model as its child. No second launcher takes part. CONTROL=1 has the driver leave out MPI_Init."""
from restarting import MODEL, answers
from common import HERE
from kit import INVALID, NOT_COMMITTED, OWN_TMPDIR, RELEASE, Folder, attempt, compiled, require, verdict

driver = compiled(HERE / "mpi_driver.c", cc="mpicc.openmpi")
folder = Folder(SHEAF_LATENESS="20", OMPI_MCA_btl="self", OMPI_MCA_oob_tcp_if_include="lo")
done = attempt(RELEASE / "sheaf", "run", "-n", 2, "--", *OWN_TMPDIR, driver, f"{MODEL} f", **folder.env)
found = [(answer.status, answer.size) for answer in answers(done.stdout)]
require(len(found) == 2, f"the models did not run: {done.stderr[-300:]}")
verdict(set(found) in ({(NOT_COMMITTED, 2)}, {(INVALID, 0)}), f"(status, size of the job) of the two ranks: {found}")
