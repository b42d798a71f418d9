"""Runs hdf5_ending.c, for the scripts about a save with HDF5 that ends half way."""
from steps import *

ROUTES = {"stored": "sheaf:", "ordinary": ""}


def build(*flags):
    """HDF5's own wrapper leaves an object file where it runs."""
    where = Path(tempfile.mkdtemp(dir=SCRATCH))
    run("env", "-C", where, "h5pcc.openmpi", *flags, HERE / "hdf5_ending.c", "-o", "program")
    return where / "program"


def restart_after(program, ending, prefix, preload=()):
    """What a restart reads, after one whole save and one that has this `ending`."""
    store, where = Folder(), Path(tempfile.mkdtemp(dir=SCRATCH))
    for value, how in (1, "close"), (2, ending), (0, "close"):
        with Launch(store, [program, f"{prefix}restart.h5", value, how], 2, preload=preload, cwd=where, SHEAF_PATHS=where) as job:
            require(job.ends() and (job.process.returncode == 0) == (how == "close"), f"{how} went wrong: {job.err()[-300:]}")
            if how == "exit" and job.process.returncode != 2:
                return f"exit status {job.process.returncode}"
            found = job.out().strip()
    return found


def judge(found):
    verdict(set(found.values()) == {"1 1"}, f"the two fields at the restart, which the last whole save left as 1 1: {found}")


class Run:
    """The jobs of hdf5_last_steps.c that use one file."""

    def __init__(self, program, prefix, store=None, name="restart.h5"):
        self.program, self.prefix, self.name = program, prefix, name
        self.store = store or Folder()
        self.dir = Path(tempfile.mkdtemp(dir=SCRATCH))

    def job(self, value, steps, name=None, **env):
        command = [self.program, f"{self.prefix}{name or self.name}", value, *steps.split()]
        with Launch(self.store, command, 2, cwd=self.dir, SHEAF_PATHS=self.dir, **env) as job:
            require(job.ends(), f"{steps} did not end: {job.err()[-300:]}")
            return job

    def last_whole(self, steps="show finalize", restart=None):
        """What a `restart` with these steps reads. If it is refused for a newer unfinished file, this first removes that."""
        restart = restart or self.job(0, steps)
        if named := re.search(r"has ended well without .*(?:`sheaf rm (\S+)`|remove '(\S+)')", restart.err()):
            self.store.sheaf("rm", named[1]) if named[1] else os.unlink(named[2])
            restart = self.job(0, steps)
        return restart.out().strip()

    def stored_bytes(self, suffix=""):
        """The newest checkpoint of the file whose name has this `suffix`, or nothing."""
        out = self.dir / new_name(8)
        return b"" if self.store.sheaf("export", self.name + suffix, out).returncode else out.read_bytes()

    def restart(self, is_in_doubt):
        """A job that reads the file. Just if that `is_in_doubt` after an error exit, it must be refused, and its user keeps it as it is."""
        restart = self.job(0, "show finalize")
        named = re.search(r"has exited with an error.*as it is, run `(sheaf )?([^`]*)`", restart.err())
        if bool(named) != is_in_doubt or (named and restart.out().strip()):
            due = "refused" if is_in_doubt else "let in"
            verdict(False, f"the restart from {self.prefix}{self.name} must be {due}: {restart.out()} {restart.err()[-600:]}")
        if named:
            self.store.sheaf(*named[2].split()) if named[1] else run("sh", "-c", named[2])
            restart = self.job(0, "show finalize")
        return restart

    def left_by(self, steps, is_in_doubt):
        """What a restart reads after these steps with the value 2, and what is in the unfinished file that it names."""
        said = self.job(2, steps).err()
        restart = self.restart(is_in_doubt)
        named = re.search(r"\S+\.incomplete|[^\s']*sheaf-incomplete/[^\s']+", restart.err())
        if bool(named) != ("is not committed" in said):
            return f"only one of the job and the restart says so: {said[-300:]} {restart.err()[-300:]}"
        unfinished = named and self.job(0, "show finalize", named[0]).out().strip()
        return self.last_whole(restart=restart), unfinished
