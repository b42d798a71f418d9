#!/usr/bin/python3
"""Row 50. Open MPI runs without a name service, and SHEAF_EVERY_RANK=1 reaches only rank 1. The layer may end that job. But rank 0's
receive with MPI_ANY_TAG must not get a message that the program has not sent. With CONTROL=1 both ranks have the setting."""
import os

from steps import HERE, Launch, Plain, SCRATCH, compiled, layer, require, shim, verdict

program = compiled(HERE / "any_tag.c", cc="mpicc.openmpi")
setting = "1" if os.environ.get("CONTROL") == "1" else "$OMPI_COMM_WORLD_RANK"
preload = f"{shim(HERE / 'without_a_name_service.c')}:{layer('openmpi')}"
command = ["sh", "-c", f"LD_PRELOAD={preload} SHEAF_PATHS={SCRATCH} SHEAF_LATENESS=10 SHEAF_EVERY_RANK={setting} exec {program}"]
with Launch(Plain, command, 2) as job:
    require(job.ends(), "the job did not end")
    verdict(job.out().split("\n")[0] == "42 with tag 7" or "with tag" not in job.out(),
            f"rank 0 received {job.out().splitlines()[:1]}, and the job ended with {job.process.returncode}")
