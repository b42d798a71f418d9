"""Runs saver.c on each route by which MPI-IO reaches Sheaf."""
import os
import re
import shlex
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from steps import HERE, SCRATCH, Cluster, Folder, Launch, compiled, new_name, require, run, verdict

PROGRAM = compiled(HERE / "saver.c", cc="mpicc.mpich")
ROUTES = ("segments", "flat", "servers", "ordinary", "in place")
NOTICE = "list the file in SHEAF_UPDATES"


def whole(value):
    """What `show` prints of a whole save."""
    return str(value) * 6


class Model:
    """The jobs that use one file. One that is `in place` has a second hard link once it exists."""

    def __init__(self, route, cluster=None, where=None, **env):
        self.route, self.env, self.name = route, env, f"rst-{new_name()}"
        self.dir = Path(tempfile.mkdtemp(dir=where or SCRATCH))
        self.is_stored = route not in ("ordinary", "in place")
        self.store = cluster if route == "servers" else Folder(self.dir, SHEAF_FORMAT=route if self.is_stored else "segments")
        self.path = f"sheaf:{self.name}" if self.is_stored else self.dir / self.name

    def job(self, steps, **env):
        """Gives what it has printed. Its standard error is then in `said`."""
        second = self.dir / "second-link"
        if self.route == "in place" and self.path.exists() and not second.exists():
            os.link(self.path, second)
        settings = self.env | env | ({} if self.is_stored else {"SHEAF_PATHS": self.dir})
        with Launch(self.store, [PROGRAM, self.path, *steps.split()], 2, "mpich", **settings) as job:
            require(job.ends(), f"{steps} did not end: {job.err()[-300:]}")
            self.said = job.err()
            if (job.process.returncode != 0) != ("crash" in steps or "fail" in steps) or job.process.returncode == 3:
                verdict(False, f"{self.route}: a call has failed in {steps}: {self.said[-400:]}")
            return job.out().strip()

    def restart(self):
        return self.job("show")

    def obey(self, stored, ordinary):
        """Runs the command that the last refusal has named, as one of these patterns finds it."""
        found = re.search(stored if self.is_stored else ordinary, self.said)
        if found and self.is_stored:
            self.store.sheaf(*shlex.split(found[1]))
        elif found:
            run("sh", "-c", found[1])

    def after_going_back(self):
        self.obey(r"`sheaf (rm \S+ --after \d+)`", r"To go back to it, run: (.*)")
        return self.restart()

    def after_accepting(self):
        self.obey(r"`sheaf (accept \S+)`", r"as it is, run `(mv [^`]*)`" if "deleted it" not in self.said else r"run: (mv .*)")
        return self.restart()

    def versions(self):
        """Every version that is kept anywhere, as `show` would print it."""
        if not self.is_stored:
            kept = [path for path in self.dir.rglob(f"{self.name}*") if path.is_file() and not path.is_symlink()]
        else:
            outs = {number: SCRATCH / new_name(8) for number in range(1, 7)}
            for number, out in outs.items():
                self.store.sheaf("export", self.name, out, "--checkpoint", number)
            kept = [out for out in outs.values() if out.exists()]
        return {"".join(map(str, path.read_bytes()[::4096])) for path in kept}

    def leftovers(self):
        return sorted(path.name for path in (self.dir / "sheaf-incomplete").rglob("*"))


def judge(story, routes=ROUTES):
    """`story` is given a maker of models, and yields what has happened, what was found, and what should have been."""
    def wrongs(route):
        found = story(lambda **settings: Model(route, cluster, **settings))
        return [f"{route}, {what}: {got!r} in place of {wanted!r}" for what, got, wanted in found if got != wanted]

    with Cluster(servers=4, aggregators=1) as cluster, ThreadPoolExecutor(2) as threads:
        wrong = [line for lines in threads.map(wrongs, routes) for line in lines]
    verdict(not wrong, "; ".join(wrong[:8]) or f"all is right on these routes: {', '.join(routes)}")
