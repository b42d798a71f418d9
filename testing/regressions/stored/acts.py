"""Chains of jobs of acts.c, each in one directory, by one of the routes to Sheaf."""
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.append("testing/regressions/stored")
import steps
from steps import SCRATCH, Folder, Launch, compiled, require, run


def fields(path, letter, count=3, verb="field"):
    """The steps of a save that has one open for each field."""
    return [f"{verb}:{path}:{letter}:{number}" for number in range(count)]


class Run:
    def __init__(self, route, cluster=None, place=None, mpi="openmpi", pattern="rst*", **settings):
        self.dir, self.mpi = Path(place or tempfile.mkdtemp(dir=SCRATCH)).resolve(), mpi
        self.store = cluster if route == "servers" else Folder(self.dir)
        own = {"ordinary": {"SHEAF_PATHS": self.dir}, "segments": {"SHEAF_FILES": pattern, "SHEAF_FORMAT": "segments"}}
        self.settings = own.get(route, {"SHEAF_FILES": pattern}) | settings
        flags = run("pkg-config", "--cflags", "--libs", f"hdf5-{mpi}").split()
        self.model = compiled(Path(__file__).resolve().parent / "acts.c", *flags, cc=f"mpicc.{mpi}")

    def job(self, *words, build=steps.RELEASE):
        """What the job has printed. `said` has its messages."""
        env = {key: value for key, value in self.store.env.items() if key.startswith("SHEAF")} | self.settings
        env["LD_PRELOAD"] = build / f"libsheaf_mpiio_{self.mpi}.so"
        with Launch(steps.Plain, [self.model, *words], 2, self.mpi, cwd=self.dir, **env) as launch:
            require(launch.ends(60), f"a job did not end: {launch.err()[-300:]}")
            self.said = "\n".join(line for line in launch.err().splitlines() if "sheaf" in line)
            return " ".join(line for line in launch.out().splitlines() if line.count("=") == 1 and " " not in line)

    def sh(self, command):
        """A line of the job's script, which has no layer."""
        env = steps.os.environ | self.store.env | {"PATH": f"{steps.RELEASE}:{steps.os.environ['PATH']}"}
        done = subprocess.run(command, shell=True, cwd=self.dir, env=env, capture_output=True, text=True)
        return (done.stdout + done.stderr).strip()
