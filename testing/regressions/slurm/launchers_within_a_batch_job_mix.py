#!/usr/bin/python3
"""Promise 87, in a batch job of three nodes. Each usual launch is one job, though Open MPI has only some of its ranks in a step.
The tasks of an srun within another launcher have that one's numbers, and must not become its job, in a container or not."""
from rig import store
from kit import INVALID, NOT_COMMITTED, RELEASE, SCRATCH, attempt
from restarting import MODEL, answers, check, conclude

SHEAF_RUN, CONTAINER = f"{RELEASE}/sheaf run", "unshare --pid --fork --mount-proc"
SRUN_WITHIN = "srun --overlap --mpi=none -N1 -n1"
# A failing rank would have its launcher end the others before they have answered.
PROGRAM = f"sh -c '{MODEL} f; true'"
LAUNCHES = {
    **{f"srun --mpi={plugin} -n6": [(NOT_COMMITTED, 6)] * 6 for plugin in ["none", "pmi2", "pmix"]},
    "mpiexec.openmpi -n 6": [(NOT_COMMITTED, 6)] * 6,
    "mpiexec.mpich -n 6": [(NOT_COMMITTED, 6)] * 6,
    f"srun -n3 {SHEAF_RUN} -n 2 --": [(NOT_COMMITTED, 2)] * 6,
    f"{SHEAF_RUN} -n 2 -- {SRUN_WITHIN}": [(INVALID, 0)] * 2,
    f"mpiexec.openmpi -n 2 {SRUN_WITHIN}": [(INVALID, 0)] * 2,
    f"mpiexec.openmpi -n 2 {SRUN_WITHIN} {CONTAINER}": [(INVALID, 0)] * 2,
    f"mpiexec.mpich -n 2 {SRUN_WITHIN} {CONTAINER}": [(INVALID, 0)] * 2,
}
for launch, wanted in LAUNCHES.items():
    output = SCRATCH / "answers"
    options = ["--quiet", "--wait", "-N3", "-n6", f"--chdir={SCRATCH}", f"--output={output}", f"--error={SCRATCH}/launchers.log"]
    attempt("sbatch", *options, "--wrap", f"{launch} {PROGRAM}", **store(SHEAF_LATENESS="60").env)
    check(launch, [(answer.status, answer.size) for answer in answers(output.read_text())], wanted)
conclude()
