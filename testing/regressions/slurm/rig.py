"""Importing this starts the script again, beside a Slurm of its own."""
import os
import shutil
import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
if os.geteuid() != 0 or not shutil.which("srun"):
    print("skipped: it needs root, and the Slurm that scripts/install-tools installs")
    sys.exit(77)
if "IS_BESIDE_SLURM" not in os.environ:
    # None of an outer Slurm's variables may reach this one.
    env = {name: value for name, value in os.environ.items() if not name.startswith(("SLURM", "SBATCH", "SRUN"))}
    os.execve(ROOT / "scripts/with-slurm", [ROOT / "scripts/with-slurm", sys.executable, *sys.argv], env | {"IS_BESIDE_SLURM": "1"})

sys.path[1:1] = [str(HERE.parent / folder) for folder in ["kit", "interfaces", "folder"]]
from kit import SCRATCH, Folder, attempt, compiled, fixture, layer  # noqa: E402

os.environ |= {"OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "tcp,self", "OMPI_MCA_mpi_yield_when_idle": "1", "PMIX_MCA_gds": "hash",
               "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1", "FI_PROVIDER": "tcp"}


def store(**env):
    """A folder that the nodes reach each other for by their own network."""
    folder = Folder(**env)
    del folder.env["SHEAF_INTERFACE"]
    return folder


class Mpi:
    """An MPI, with the plugin by which srun starts it. `steps` is paths/steps.c, built for it."""

    def __init__(self, name, plugin):
        self.name, self.plugin, self.env = f"{name} with {plugin}", plugin, {}
        family = "openmpi" if name == "Open MPI" else "mpich"
        self.layer = layer(family)
        self.steps = compiled(HERE.parent / "paths/steps.c", cc=f"mpicc.{family}")
        if name == "MPICH 5":
            library = fixture("RECENT_MPICH") / "lib"
            # The program and the layer know MPICH's library by Debian's name.
            (SCRATCH / "libmpich.so.12").unlink(missing_ok=True)
            (SCRATCH / "libmpich.so.12").symlink_to(library / "libmpi.so.12")
            self.env = {"LD_LIBRARY_PATH": f"{SCRATCH}:{library}"}

    def srun(self, where, *programs, sheaf=True, **env):
        """Four tasks on two nodes, each of which runs one list of steps, or two in turn, in the folder `where`."""
        env = self.env | {"LD_PRELOAD": self.layer if sheaf else ""} | env
        settings = " ".join(f"{name}={value}" for name, value in env.items())
        commands = [f"env {settings} {self.steps} {steps}" for steps in programs]
        # Open MPI by itself hangs now and then if one task begins a program while another is still ending the last.
        # Each launch has a meeting place of its own, since an earlier one's marks would let the tasks straight through.
        place = tempfile.mkdtemp(dir=SCRATCH)
        meet = f"touch {place}/$SLURM_PROCID; until [ $(ls {place} | wc -l) = 4 ]; do sleep 0.1; done"
        script = f"; {meet}; ".join([*commands[:-1], f"exec {commands[-1]}"])
        options = ["--quiet", "--kill-on-bad-exit", f"--mpi={self.plugin}", "-N2", "-n4", f"--chdir={where}"]
        return attempt("srun", *options, "sh", "-c", script)


def debians_mpis():
    return [Mpi("Open MPI", "pmix"), Mpi("MPICH", "pmi2")]


def is_clean(job):
    return job.returncode == 0 and "ERR" not in job.stdout
