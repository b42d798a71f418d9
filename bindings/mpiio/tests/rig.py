"""A cluster or a shared folder to test against, and MPI jobs that use it."""

import itertools
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from contextlib import suppress
from pathlib import Path

CLIENTS = Path(__file__).resolve().parent / "clients"
BUILD = Path(os.environ["SHEAF_BUILD"]).resolve()
MPIS = ["openmpi", "mpich"]
# Only there so that a test which would hang fails instead.
TIMEOUT = 300
# Under scripts/with-file-system each rank has a mount of its own, and each job starts at the next.
TURNS = itertools.count()

LAUNCH = {
    "openmpi": "mpiexec.openmpi --allow-run-as-root --oversubscribe --bind-to none"
    " --mca mpi_yield_when_idle 1 --mca btl self,vader".split(),
    "mpich": ["mpiexec.mpich"],
}


def library(mpi):
    return BUILD / f"libsheaf_mpiio_{mpi}.so"


def sockets_of(process, kind):
    """The rows of /proc/net/KIND, "tcp" or "unix", for the sockets that a process has open."""
    opened = set()
    for link in Path(f"/proc/{process}/fd").iterdir():
        # The process goes on, and may have closed it since the listing.
        with suppress(FileNotFoundError):
            opened.add(os.readlink(link))
    # The table comes in pages. One reading can skip a row if another socket closes between two.
    table = "".join(Path(f"/proc/net/{kind}").read_text(errors="replace") for _ in range(3))
    inode_at = {"tcp": 9, "unix": 6}[kind]
    rows = [row for row in map(str.split, table.splitlines()) if len(row) > inode_at]
    return [row for row in rows if f"socket:[{row[inode_at]}]" in opened]


def has_ended(process):
    """A process shows as a zombie once its first thread has ended. The others may still be at work."""
    try:
        status = Path(f"/proc/{process}/status").read_text()
    except OSError:
        return True
    return "\nState:\tZ" in status and "\nThreads:\t1\n" in status


def family_of(process):
    """What `ps` says of a process and of its descendants, by their ids."""
    columns = "pid=,ppid=,stat=,wchan:32=,comm="
    table = subprocess.check_output(["ps", "-e", "--forest", "-o", columns], text=True, timeout=TIMEOUT)
    family = {}
    for row in table.splitlines():
        own, parent = map(int, row.split()[:2])
        if own == process or parent in family:
            family[own] = row
    return family


def replace_mounts():
    """A process that waits for a FUSE client cannot be killed until that has gone. Gives the clients' last words."""
    top = os.environ.get("SHEAF_FS_DIR")
    if not top:
        return []
    logs = sorted(Path(top, "log").glob("n?.log"))
    said = [f"{log.name}: {line}" for log in logs for line in log.read_text(errors="replace").splitlines()[-3:]]
    for client in "0123":
        subprocess.run([os.environ["SHEAF_FS_SCRIPT"], "remount", top, client], timeout=TIMEOUT)
    return said


class Process(subprocess.Popen):
    """Every wait for it has a limit. After that it is ended, and the test fails with what it was doing."""

    def wait(self, timeout=None):
        try:
            return super().wait(TIMEOUT if timeout is None else timeout)
        except subprocess.TimeoutExpired:
            self.give_up("end")

    def communicate(self, input=None, timeout=TIMEOUT):
        try:
            return super().communicate(input, timeout)
        except subprocess.TimeoutExpired as expired:
            self.give_up(f"end, and has printed {expired.output} and {expired.stderr}")

    def read_line(self):
        """The next line of its output. No buffer is used, since that would hide the rest from `poll`."""
        line, deadline, output = b"", time.monotonic() + TIMEOUT, select.poll()
        output.register(self.stdout, select.POLLIN)
        while not line.endswith(b"\n"):
            if not output.poll(max(0, deadline - time.monotonic()) * 1000):
                self.give_up("print a line")
            if not (byte := os.read(self.stdout.fileno(), 1)):
                break
            line += byte
        return line.decode()

    def give_up(self, what):
        family = family_of(self.pid)
        for process in family:
            with suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
        raise AssertionError("\n".join([f"{self.args} did not {what}:", *family.values(), *replace_mounts()]))


class Rig(unittest.TestCase):
    """Each test has a cluster, and works in its folder."""

    server_count, aggregators = 5, 2
    # If this is set, it has a folder to save to instead.
    folder_format = None
    # If this is set, it has neither, and its folder is in SHEAF_PATHS.
    has_paths = False

    def setUp(self):
        self.mounts = os.environ.get("SHEAF_FS_DIR") if self.has_paths else None
        parent = f"{self.mounts}/n0" if self.mounts else BUILD
        self.dir = Path(tempfile.mkdtemp(prefix="mpiio-", dir=parent))
        self.addCleanup(shutil.rmtree, self.dir)
        if self.has_paths:
            self.env = {**os.environ, "SHEAF_PATHS": self.mounts or str(self.dir)}
            return
        if self.folder_format:
            self.store = self.dir / "store"
            self.store.mkdir()
            settings = {"SHEAF_STORE": str(self.store), "SHEAF_FORMAT": self.folder_format}
            settings["SHEAF_INTERFACE"] = "lo"
            self.env = {**os.environ, **settings}
            return
        self.env = {**os.environ, "SHEAF_CLUSTER": str(self.dir / "cluster.toml")}
        self.addCleanup(self.sheaf, "down", ".")
        self.sheaf("up", ".", "--servers", self.server_count, "--aggregators", self.aggregators)

    def start(self, *command):
        words, pipe = [str(word) for word in command], subprocess.PIPE
        env = self.env
        if words[0] == "mpiexec.openmpi":
            # Launchers fail if one makes a folder that they share just as another makes or removes it.
            own = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
            env = env | {"TMPDIR": self.enterContext(own)}
        process = Process(
            words, cwd=self.dir, env=env, text=True, stdin=pipe, stdout=pipe, stderr=pipe
        )
        if words[0] == "mpiexec.mpich":
            # It fails if its input ends just as the job does, so `communicate` must not end that.
            self.addCleanup(os.close, os.dup(process.stdin.fileno()))
        self.addCleanup(process.__exit__, None, None, None)
        self.addCleanup(process.terminate)
        return process

    def finish(self, process):
        """What a process that must succeed prints."""
        output, errors = process.communicate(timeout=TIMEOUT)
        self.assertEqual(process.returncode, 0, f"{process.args}:\n{output}\n{errors}")
        return output

    def succeeds(self, *command):
        return self.finish(self.start(*command))

    def sheaf(self, *arguments):
        return self.succeeds(BUILD / "sheaf", *arguments)

    def compile(self, compiler, source, *flags):
        self.succeeds(compiler, "-Wall", "-Werror", CLIENTS / source, *flags, "-o", "client")
        if self.mounts:
            # ceph-fuse has hung when a program was started from it.
            local = Path(self.enterContext(tempfile.TemporaryDirectory(dir=BUILD))) / "client"
            (self.dir / "client").symlink_to(shutil.move(self.dir / "client", local))
        return "./client"

    def launch(self, mpi, ranks, *command, preload=True, nodes=2):
        """Starts a job. The library is preloaded, as it would be in a batch script."""
        node = "n$((${OMPI_COMM_WORLD_RANK:-$PMI_RANK} % " + f"{nodes}))"
        script = f'SHEAF_NODE={node} LD_PRELOAD=$0 exec "$@"'
        if self.mounts and preload:
            mount = "n$(((${OMPI_COMM_WORLD_RANK:-$PMI_RANK} + " + f"{next(TURNS)}) % 4))"
            script = f"cd {self.mounts}/{mount}/{self.dir.name} && {script}"
        preloaded = library(mpi) if preload else ""
        return self.start(*LAUNCH[mpi], "-n", ranks, "sh", "-c", script, preloaded, *command)

    def job(self, mpi, ranks, *command, preload=True):
        return self.finish(self.launch(mpi, ranks, *command, preload=preload))

    def shared_name_server(self):
        """Starts one, and gives the command that launches a job on it."""
        # This keeps the port from everybody else. The server can bind it too, since this does not listen.
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("", 0))
        port = holder.getsockname()[1]
        self.start("hydra_nameserver", "-port", port)
        is_up = lambda: subprocess.run(["ss", "-Hltn", f"sport = :{port}"], capture_output=True, timeout=TIMEOUT).stdout
        self.eventually("the name server listened", is_up)
        return ["mpiexec.mpich", "-nameserver", f"localhost:{port}"]

    def checkpoints(self):
        """The numbers that are kept of each file."""
        files = json.loads(self.sheaf("ls", "--json"))["files"]
        return {file["name"]: [it["number"] for it in file["checkpoints"]] for file in files}

    def export(self, name, *options):
        """A copy of what Sheaf has, which must be the only place that the file went."""
        self.assertEqual(list(self.dir.glob(f"sheaf:{name}*")) + list(self.dir.glob(name)), [])
        copy = self.dir / f"exported-{name}"
        copy.unlink(missing_ok=True)
        self.sheaf("export", name, copy, *options)
        if self.folder_format == "flat":
            self.succeeds("cmp", copy, self.store / name)
        return copy

    def assert_same_bytes(self, name, native):
        self.succeeds("cmp", self.export(name), native)

    def servers(self):
        processes = json.loads(self.sheaf("status", "--json"))["processes"]
        return [process for process in processes if process["role"] == "server"]

    def destroy(self, server):
        """Kills a server, and removes its disk."""
        os.kill(server["pid"], signal.SIGKILL)
        self.eventually("the server had ended", lambda: has_ended(server["pid"]))
        shutil.rmtree(self.dir / server["dir"])

    def stored_bytes(self):
        """A file that has several names counts once. The folder's reserve is no file's."""
        if self.folder_format:
            walk = [it for it in os.walk(self.store) if not it[0].endswith(".sheaf/reserve")]
            paths = [Path(parent, name) for parent, _, names in walk for name in names]
        else:
            paths = self.dir.glob("data/server-*/*")
        sizes = {}
        for path in paths:
            try:
                found = path.lstat()
                sizes[found.st_ino] = found.st_blocks * 512
            except FileNotFoundError:
                pass
        return sum(sizes.values())

    def eventually(self, what, holds):
        deadline = time.monotonic() + TIMEOUT
        while not holds():
            self.assertLess(time.monotonic(), deadline, f"it never happened that {what}")
            time.sleep(0.2)
