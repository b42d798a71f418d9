"""A place to save to, MPI jobs that use it, and the record of every call that they make."""
import contextlib, os, signal, socket, subprocess, sys, time, zlib
from pathlib import Path

HERE = Path(__file__).resolve().parent
os.environ.setdefault("SCRATCH", "/tmp/sheaf-review-5")
sys.path.append(str(HERE.parent / "review-4"))
from rig import BUILD, Rig, eventually, sh, sleep

from judge import POOL, STAMP

LAUNCH = {"mpich": ["mpiexec.mpich"], "openmpi": """mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none
    --mca mpi_yield_when_idle 1 --mca btl self,vader""".split()}
# A call that has no answer after this many seconds has hung.
LIMIT = 150
# Under scripts/with-file-system, each rank has a client of its own.
CLIENTS = os.environ.get("SHEAF_FS_DIR")


class Site(Rig):
    """`kind` is `path`, `flat`, `segments`, `cluster`, or `in-job` for a cluster that lists no aggregator."""

    def prepare(self, kind, megabytes=0, file_system="tmpfs", mpi="openmpi", layer=True):
        self.layer, self.kind, self.mpi, self.launched, self.data = layer, kind, mpi, [], self.top / "data"
        self.data = Path(CLIENTS, "n0", self.top.name) if CLIENTS else self.data
        self.has_servers = kind in ("cluster", "in-job")
        (self.top / "pool").write_bytes(POOL), (self.top / "tmp").mkdir(), self.data.mkdir(), (self.dir / "log").mkdir()
        megabytes and self.mount(self.dir / "data" if self.has_servers else self.data, file_system, megabytes)
        libraries = subprocess.getoutput("pkg-config --cflags --libs hdf5-openmpi pnetcdf") + " -DLIBRARIES"
        sh(f"mpicc.{mpi}", "-O2", HERE / "client.c", "-lz", *libraries.split() * (mpi == "openmpi"), "-o", self.top / "mpi")
        self.env |= {"REVIEW_POOL": str(self.top / "pool"), "TMPDIR": str(self.top / "tmp"), "SHEAF_INTERFACE": "lo",
                     "OMPI_MCA_btl_vader_backing_directory": str(self.top / "tmp")}
        if self.has_servers:
            return self.create(servers=5, aggregators=2 * (kind == "cluster"))
        del self.env["SHEAF_CLUSTER"]
        self.env |= {"SHEAF_PATHS": str(self.data)} if kind == "path" else {"SHEAF_STORE": str(self.data), "SHEAF_FORMAT": kind}

    def now(self):
        """The clock that the ranks use too."""
        return round(time.monotonic(), 7)

    def name(self, file):
        return (file if CLIENTS else str(self.data / file)) if self.kind == "path" else f"sheaf:{file}"

    def command(self, *words):
        return subprocess.run([BUILD / "sheaf", *map(str, words)], env=self.env, capture_output=True, text=True, timeout=LIMIT)

    def contents(self, file, exported=False):
        """What another program finds: the bytes, None if there is no file, or the text of an error."""
        if self.kind == "path" or (self.kind == "flat" and not exported):
            with contextlib.suppress(FileNotFoundError):
                return (self.data / file).read_bytes()
            return None
        out = self.top / f"export-{next(self.seeds)}"
        # Promise 3 allows an error if the checkpoint is reclaimed before the export holds it.
        while "has been reclaimed" in (done := self.command("export", file, out)).stderr:
            self.record("fault", what="overtaken-export")
        if done.returncode:
            return None if "no file" in done.stderr or "no checkpoint" in done.stderr else done.stderr
        return (out.read_bytes(), out.unlink())[0]

    def look(self, file, exported=False):
        t0, found = self.now(), self.contents(file, exported)
        seen = {"error": found} if isinstance(found, str) else \
            {"size": len(found or b""), "crc": zlib.crc32(found or b""), "stamp": zlib.crc32((found or b"")[:STAMP])}
        self.record("look", file=file, t0=t0, t1=self.now(), direct=self.kind == "flat" and not exported, **seen)

    def close(self):
        self.stop = True
        for job in getattr(self, "launched", []):
            job.end()
        super().close()


class Job:
    def __init__(self, site, size=4, layer=True, nodes=2, **env):
        self.site, self.size, self.id, self.doing, self.is_dead = site, size, next(site.seeds), None, False
        listener, address = socket.socket(socket.AF_UNIX), str(site.top / f"socket-{self.id}")
        listener.bind(address), listener.listen(size), listener.settimeout(LIMIT)
        script = f'SHEAF_NODE=n$((${{OMPI_COMM_WORLD_RANK:-$PMI_RANK}} % {nodes})) LD_PRELOAD=$0 exec "$1"'
        if CLIENTS:
            variable = "SHEAF_PATHS" if site.kind == "path" else "SHEAF_STORE"
            script = f"cd {CLIENTS}/n$((($OMPI_COMM_WORLD_RANK + {self.id}) % 4))/{site.top.name}; {variable}=$PWD {script}"
        library = BUILD / f"libsheaf_mpiio_{site.mpi}.so" if layer and site.layer else ""
        self.launcher = subprocess.Popen(
            [*LAUNCH[site.mpi], "-n", str(size), "sh", "-c", script, library, site.top / "mpi"], cwd=site.top / "tmp",
            env={**site.env, "REVIEW_SOCKET": address, **env}, stdin=subprocess.DEVNULL, stdout=site.errors, stderr=site.errors)
        self.links, self.processes = {}, {}
        site.launched.append(self)
        for _ in range(size):
            (link := listener.accept()[0]).settimeout(LIMIT)
            lines = link.makefile()
            rank, pid = map(int, lines.readline().split())
            self.links[rank], self.processes[rank] = (link, lines), os.pidfd_open(pid)
        listener.close()

    def answer(self, rank):
        try:
            words = self.links[rank][1].readline().split()
        except OSError as error:
            words = ["HUNG"] * isinstance(error, TimeoutError)
        if len(words) == 5:
            return [words[0], int(words[1]), int(words[2]), float(words[3]), float(words[4])]
        self.is_dead = True
        self.signal(signal.SIGKILL)
        return [(words or ["DEAD"])[0], 0, 0, 0, self.site.now()]

    def run(self, scripts, **fields):
        """Each rank makes its own list of calls, without waiting for the others. Gives their answers."""
        scripts = {rank: [[*call, *[None, 0, "-", 0, 0, 0][len(call):]] for call in calls] for rank, calls in scripts.items()}
        event = self.site.record("calls", job=self.id, sent=scripts, **fields)
        for rank, calls in scripts.items():
            with contextlib.suppress(OSError):
                self.links[rank][0].sendall("".join(" ".join(map(str, call)) + "\n" for call in calls).encode())
        event["got"] = {rank: [self.answer(rank) for _ in calls] for rank, calls in scripts.items()}
        event["t1"] = self.site.now()
        return event["got"]

    def each(self, call, ranks=None, **fields):
        """One call on each rank. `call` may be a function of the rank. Gives the set of results."""
        self.doing = (call(0) if callable(call) else call)[0]
        got = self.run({rank: [call(rank) if callable(call) else call] for rank in ranks or range(self.size)}, **fields)
        self.doing, self.last = None, {rank: answers[0] for rank, answers in got.items()}
        return {answer[0] for answer in self.last.values()}

    def signal(self, number, ranks=None):
        for rank in ranks or list(self.processes):
            with contextlib.suppress(OSError, KeyError):
                signal.pidfd_send_signal(self.processes[rank], number)

    def fault(self, number, ranks=None):
        self.site.record("fault", what=f"{number.name} {'rank ' + str(ranks[0]) if ranks else 'job'} in {self.doing}",
                         job=self.id, kills=number == signal.SIGKILL)
        self.signal(number, ranks)

    def finish(self):
        self.is_dead or self.each(["finalize"])
        self.end()

    def end(self):
        self.signal(signal.SIGKILL)
        self.is_dead, processes, self.processes = True, self.processes, {}
        try:
            self.launcher.wait(5)
        except subprocess.TimeoutExpired:
            self.launcher.kill(), self.launcher.wait()
        for rank, process in processes.items():
            os.close(process), self.links[rank][1].close(), self.links[rank][0].close()
