"""What the reproductions share. They drive a release build from outside, from the checkout's root."""
import atexit
import glob
import json
import os
import select
import shutil
import signal
import socket
import stat
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from collections import namedtuple
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

sys.dont_write_bytecode = True
from compile_cache import build_once

KIT = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("SHEAF_BUILD", "target/release")).resolve()
SCRATCH = Path(tempfile.mkdtemp(prefix="repro-"))
NAMES = "OK INVALID NOT_COMMITTED EXPIRED PEER_LOST UNAVAILABLE NO_SPACE CORRUPT CONFLICT DENIED NO_MEMORY".split()
OK, INVALID, NOT_COMMITTED, EXPIRED, PEER_LOST, UNAVAILABLE, NO_SPACE, CORRUPT, CONFLICT, DENIED, NO_MEMORY = range(11)
MiB = 1 << 20
COMPILING = threading.Lock()
EXCUSED_FAULTS = set()
NAMING, NAMES_GIVEN = threading.Lock(), set()
# Open MPI's launchers fail if one makes a folder that they share just as another makes or removes it.
OWN_TMPDIR = ["sh", "-c", f'TMPDIR=$(mktemp -d -p {SCRATCH}) exec "$@"', "sh"]
# MPICH's launcher enters its working directory by the whole path, which another user cannot do in a closed checkout.
OPEN_WORKDIR = ["sh", "-c", f'test -x "$(pwd -P)" || cd {SCRATCH}; exec "$@"', "sh"]
MPIEXEC = {
    "openmpi": [*OWN_TMPDIR, "mpiexec.openmpi", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "btl", "self,vader",
                "--mca", "oob_tcp_if_include", "lo", "--mca", "mpi_yield_when_idle", "1"],
    "mpich": [*OPEN_WORKDIR, "mpiexec.mpich"],
}
# Where logs go. The runner keeps that folder if the script fails.
EVIDENCE = os.environ.get("EVIDENCE")
RANKS_LOG = Path(EVIDENCE, "ranks.log") if EVIDENCE else os.devnull


def remove_but_logs(folder):
    """Removes a folder, once the logs near its top are among the evidence."""
    for pattern in ["*.log", "*.err", "*.out", "log*", "log/*"] if EVIDENCE else []:
        for log in found_in(folder, pattern):
            with suppress(OSError):
                shutil.copyfile(log, Path(EVIDENCE, f"{folder.name}.{log.name}"))
    shutil.rmtree(folder, ignore_errors=True)


SCRATCH.chmod(0o755)
atexit.register(remove_but_logs, SCRATCH)
signal.signal(signal.SIGTERM, lambda *_: missed("stopped"))


def within_reach(build):
    """Many scripts run Sheaf as other users. If those cannot reach the build, as in root's home, this gives a copy."""
    if all(path.stat().st_mode & stat.S_IXOTH for path in (build / "sheaf", build, *build.parents) if path.exists()):
        return build
    copy = SCRATCH / "copied-build"
    subprocess.run(["install", "-D", "-t", copy, build / "sheaf", *build.glob("libsheaf*.so")], check=True)
    return copy


def verdict(holds, figure):
    """Exits with 0 if the promise holds, and 1 if the bug shows. If a fault never fired, the script has missed."""
    require_faults_fired()
    print("holds:" if holds else "BUG:", figure, flush=True)
    sys.exit(0 if holds else 1)


def missed(why):
    """Exits with 2: the case was not set up as it meant to be, which says nothing of Sheaf."""
    print("missed:", why, flush=True)
    sys.exit(2)


class Hung(Exception):
    """Some ranks died, or did not answer within the job's patience."""


def crashed(_kind, error, _trace):
    """A call or a command that does not end is Sheaf's bug. Any other exception is the script's."""
    traceback.print_exception(error)
    is_hang = isinstance(error, (Hung, subprocess.TimeoutExpired))
    print(f"BUG: a hang or a crash: {error}" if is_hang else "missed: the script failed", flush=True)
    atexit._run_exitfuncs()
    os._exit(1 if is_hang else 2)


sys.excepthook = crashed
RELEASE = within_reach(BUILD)


def require(holds, otherwise):
    if not holds:
        missed(otherwise)


def require_root(why):
    """Exits with 77, which is a skip, unless root runs this."""
    if os.geteuid() != 0:
        print(f"skipped: only root can {why}", flush=True)
        sys.exit(77)


def fixture(name):
    """The folder in the variable `name`. If `scripts/install-fixtures` had no means to make it, this exits with 78."""
    if not os.path.isdir(os.environ.get(name, "")):
        print(f"unequipped: {name} names no folder. See scripts/install-fixtures", flush=True)
        sys.exit(78)
    return Path(os.environ[name])


def new_name(digits=6):
    """A short name that this script has not had before."""
    with NAMING:
        while (drawn := uuid.uuid4().hex[:digits]) in NAMES_GIVEN:
            pass
        NAMES_GIVEN.add(drawn)
    return drawn


def eventually(holds, seconds):
    deadline = time.time() + seconds
    while not holds():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def attempt(*command, timeout=120, **env):
    return subprocess.run([str(word) for word in command], capture_output=True, text=True, errors="replace",
                          env=os.environ | env, timeout=timeout)


def run(*command, **env):
    done = attempt(*command, **env)
    require(done.returncode == 0, f"{Path(command[0]).name}: {' '.join(done.stderr.split())[-300:]}")
    return done.stdout


def compiled(source, *flags, cc="cc"):
    out = SCRATCH / f"{Path(source).stem}.{cc}"
    # Otherwise a thread could run what another is still writing.
    with COMPILING:
        if not out.exists():
            # Fortran's compilers leave modules too, which a later compilation may need.
            if Path(source).suffix == ".c":
                build_once([cc, "-O2", source, *flags], source, out, SCRATCH, run)
            else:
                run(cc, "-O2", source, "-o", out, *flags)
    return out


def client(source):
    """A C program, linked against libsheaf."""
    return compiled(source, "-Iinclude", f"-L{RELEASE}", "-lsheaf", f"-Wl,-rpath,{RELEASE}", "-lpthread")


def shim(source):
    """A library for LD_PRELOAD. If it includes operations.h or fired.h, the script misses unless it fires."""
    text = Path(source).read_text()
    sees_operations = '#include "operations.h"' in text
    if not sees_operations and '#include "fired.h"' not in text:
        return compiled(source, "-shared", "-fPIC", "-ldl")
    marks = SCRATCH / f"{Path(source).name}.marks"
    marks.mkdir(exist_ok=True)
    marks.chmod(0o777)
    # Only this line is the script's own. The rest is compiled once for all.
    where = SCRATCH / f"{Path(source).name}.where.c"
    out = SCRATCH / f"{Path(source).stem}.cc"
    with COMPILING:
        if not out.exists():
            where.write_text(f'__attribute__((visibility("hidden"))) const char marks_folder[] = "{marks}";\n')
            parts = [source, KIT / "operations.c"] if sees_operations else [source]
            objects = [SCRATCH / f"{Path(source).stem}.{index}.o" for index in range(len(parts))]
            for part, built in zip(parts, objects):
                build_once(["cc", "-O2", "-c", "-fPIC", f"-I{KIT}", "-DHAS_MARKS", part], part, built, SCRATCH, run)
            run("cc", "-shared", "-fPIC", *objects, where, "-o", out, "-ldl")
    return out


def mark_name(fault):
    return fault[:200].replace("/", "|")


def arm(source, fault):
    """As `arm` in fired.h: the script misses unless the shim that is made of `source` fires this fault."""
    shim(source)
    (SCRATCH / f"{Path(source).name}.marks" / f"armed {mark_name(fault)}").touch()


def may_not_fire(*faults):
    """Excuses these faults, or shims by their sources' names. Say why at the call."""
    EXCUSED_FAULTS.update(map(mark_name, faults))


def require_faults_fired():
    unfired = []
    for marks in sorted(SCRATCH.glob("*.c.marks")):
        fired = {mark.name.removeprefix("fired "): os.readlink(mark) for mark in marks.glob("fired *")}
        armed = {mark.name.removeprefix("armed ") for mark in marks.glob("armed *")}
        for fault, where in fired.items():
            print(f"{marks.stem} fired {fault!r}, first at {where!r}")
        unfired += [f"{fault!r} of {marks.stem}" for fault in sorted(armed - set(fired) - EXCUSED_FAULTS)]
        if not fired and not armed and marks.stem not in EXCUSED_FAULTS:
            unfired.append(marks.stem)
    require(not unfired, f"a fault never fired: {', '.join(unfired)}")


class LostRenames:
    """Drives lost_rename.c, for processes that have `shim` preloaded and `env` set."""

    def __init__(self):
        self.dir = SCRATCH / f"lost-{new_name()}"
        self.dir.mkdir()
        (self.dir / "lost").touch(), (self.dir / "hung").touch()
        self.shim, self.env = shim(KIT / "lost_rename.c"), {"LOST_DIR": str(self.dir)}

    def looked_up(self):
        """The names at which ceph-fuse would have hung."""
        require((self.dir / "lost").read_text(), "no rename has lost its source")
        return sorted({Path(path).name for path in (self.dir / "hung").read_text().split()})


def layer(mpi):
    """The MPI-IO layer, for LD_PRELOAD in the ranks: `mpiexec -n 4 env LD_PRELOAD=... program`."""
    return RELEASE / f"libsheaf_mpiio_{mpi}.so"


def slow_relay(address, delay):
    """Gives an address that leads to `address`, after `delay()` seconds each way."""
    host, port = address.rsplit(":", 1)
    listener = socket.create_server(("127.0.0.1", 0))

    def copy(source, sink):
        with suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(delay())
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy, args=(source, sink), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def start_of(pid):
    """When the process with this id began, in ticks, or None if there is none."""
    fields = read_or_empty(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split()
    return int(fields[19]) if fields else None


class Pid(int):
    """The id of one process. A busy machine gives a dead one's id to another within seconds, which must not get its signals."""

    def __init__(self, number):
        self.start = start_of(number)


def is_gone(pid):
    start = start_of(pid)
    return start is None or (isinstance(pid, Pid) and start != pid.start)


def send(pid, number):
    if not is_gone(pid):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@contextmanager
def mounted(*how):
    """`mount HOW... DIRECTORY`, which needs root."""
    require_root("mount a disk")
    place = SCRATCH / f"mount-{new_name()}"
    place.mkdir()
    run("mount", *how, place)
    try:
        yield place
    finally:
        attempt("umount", "--lazy", place)


def read_or_empty(path):
    with suppress(OSError):
        return path.read_text(errors="replace")
    return ""


def found_in(folder, pattern):
    """As `folder.glob(pattern)`, which raises an error if a live process removes a directory meanwhile."""
    return [Path(folder, name) for name in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)]


def descendants(pid):
    """A process, and all below it."""
    if is_gone(pid):
        return []
    children = [int(child) for task in found_in(f"/proc/{pid}/task", "*/children") for child in read_or_empty(task).split()]
    return [Pid(pid)] + [found for child in children for found in descendants(child)]


def has_ended(pid):
    """A process shows as a zombie once its first thread has ended. Its ports and locks last until the others have."""
    status = read_or_empty(Path(f"/proc/{pid}/status"))
    return is_gone(pid) or ("\nState:\tZ" in status and "\nThreads:\t1\n" in status)


def kill_and_wait(*pids):
    """Kills processes, and waits until they hold nothing and change nothing."""
    for pid in pids:
        send(pid, signal.SIGKILL)
    require(eventually(lambda: all(map(has_ended, pids)), 60), f"one of the processes {pids} does not end")


def held_port():
    """A port that nobody else is given while this script runs. A server can bind it too, since its holder does not listen."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("", 0))
    atexit.register(holder.close)
    return holder.getsockname()[1]


def free_address():
    return f"127.0.0.1:{held_port()}"


def name_server():
    """Starts one for MPICH's jobs to share, and gives the launcher's options for it."""
    port = held_port()
    atexit.register(subprocess.Popen(["hydra_nameserver", "-port", str(port)]).kill)
    require(eventually(lambda: run("ss", "-Hltn", f"sport = :{port}"), 20), "the name server did not start")
    return ["-nameserver", f"localhost:{port}"]


def layout(lists, size):
    """A workload folder, from each rank's list of (offset, length)."""
    out = SCRATCH / new_name(8)
    out.mkdir()
    (out / "workload.json").write_text(json.dumps({"name": "repro", "ranks": len(lists), "file_size": int(size)}))
    for rank, pieces in enumerate(lists):
        np.array(pieces, "<u8").reshape(-1, 2).tofile(out / f"rank-{rank}.pieces")
    return out


def deal(size, piece, ranks):
    """Lists that cover `size` bytes, dealt to the ranks in turn."""
    at = np.arange(0, size, piece)
    pieces = np.column_stack((at, np.minimum(piece, size - at)))
    return [pieces[rank::ranks] for rank in range(ranks)]


def image(size, seed):
    """The bytes that `fill SEED` gives."""
    z = np.arange(-(-size // 8), dtype=np.uint64) + np.uint64(seed * 0x9E3779B97F4A7C15 % 2**64)
    z = (z ^ z >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return (z ^ z >> np.uint64(31)).tobytes()[:size]


class Model:
    """Which save each byte of an image is from."""

    def __init__(self, at=(0,), seed=(0,), size=0):
        self.at, self.seed, self.size = np.array(at, np.int64), np.array(seed, np.int64), size

    def after(self, lists, size, seed):
        pieces = np.concatenate([np.array(mine, np.int64).reshape(-1, 2) for mine in lists])
        pieces = pieces[pieces[:, 1] > 0]
        pieces = pieces[np.argsort(pieces[:, 0])]
        start, end = pieces[:, 0], pieces.sum(axis=1)
        at = np.unique(np.concatenate([self.at, start, end, [size]]))
        new = self.seed[np.searchsorted(self.at, at, "right") - 1]
        if len(start):
            i = np.searchsorted(start, at, "right") - 1
            new = np.where((i >= 0) & (at < end[np.maximum(i, 0)]), seed, new)
        new = np.where(at >= size, 0, new)
        keep = np.concatenate([[True], new[1:] != new[:-1]])
        return Model(at[keep], new[keep], size)

    def path(self):
        out = SCRATCH / f"model-{new_name(8)}"
        np.column_stack((self.at, self.seed)).astype("<u8").tofile(out)
        return out


class Folder:
    """A folder that jobs save to."""

    def __init__(self, path=None, **env):
        self.dir = Path(path or SCRATCH / new_name())
        self.dir.mkdir(exist_ok=True)
        self.env = {"SHEAF_STORE": str(self.dir), "SHEAF_INTERFACE": "lo"} | env

    def sheaf(self, *words, **env):
        return attempt(RELEASE / "sheaf", *words, **self.env | env)


class Cluster:
    """`sheaf up`, in a `with`. With sick=True its servers run under disk_shim.c."""

    def __init__(self, servers=6, aggregators=2, catalog="embedded", flags=(), sick=False, **env):
        self.dir, self.processes = SCRATCH / new_name(), []
        self.env = {"SHEAF_CLUSTER": str(self.dir / "cluster.toml")} | env
        self.flags = ["--servers", servers, "--aggregators", aggregators, "--catalog", catalog, *flags]
        self.faults = self.dir.with_suffix(".faults")
        self.faults.mkdir()
        self.is_sick = sick
        if sick:
            self.env |= {"LD_PRELOAD": str(shim(KIT / "disk_shim.c")), "SHIM_DIR": str(self.faults)}

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.heal()
        attempt(RELEASE / "sheaf", "down", self.dir)
        remove_but_logs(self.dir)

    def sheaf(self, *words, **env):
        return attempt(RELEASE / "sheaf", *words, **self.env | env)

    def status(self):
        return json.loads(self.sheaf("status", "--json").stdout)

    def up(self):
        run(RELEASE / "sheaf", "up", self.dir, *self.flags, **self.env)
        self.processes = [process | {"pid": Pid(process["pid"])} for process in self.status()["processes"] if process["up"]]

    def role(self, role):
        return [process for process in self.processes if process["role"] == role]

    def destroy(self, process):
        """Kills a process, and removes its disk."""
        kill_and_wait(process["pid"])
        folder = (self.dir / process["dir"]).resolve()
        require(SCRATCH.resolve() in folder.parents, f"a data folder is outside its cluster: {folder}")
        shutil.rmtree(folder)

    def fault(self, server, flag):
        if self.is_sick:
            arm(KIT / "disk_shim.c", flag)
        (self.faults / f"{server}.{flag}").touch()

    def heal(self):
        for flag in self.faults.iterdir():
            flag.unlink()


# `status` and `number` are sets where the ranks disagree.
Outcome = namedtuple("Outcome", "status number wrong seconds error")


class Job:
    """Ranks of rank.c, in a `with`, which kills them at its end. `wrap(rank)` is a prefix for a rank's command."""

    def __init__(self, store, ranks=4, nodes=2, patience=120, log=RANKS_LOG, wrap=lambda rank: [], **env):
        self.pipe, sink = os.pipe()
        self.pending, self.patience, self.ranks, self.answers = b"", patience, [], {}
        env = os.environ | store.env | {"SHEAF_JOB": uuid.uuid4().hex, "SHEAF_SIZE": str(ranks)} | env
        program = client(KIT / "rank.c")
        with open(log, "ab") as errors:
            for rank in range(ranks):
                own = {"SHEAF_RANK": str(rank), "SHEAF_NODE": f"n{rank * nodes // ranks}"}
                self.ranks.append(subprocess.Popen([*map(str, wrap(rank)), program], stdin=subprocess.PIPE, stdout=sink,
                                                   stderr=errors, env=env | own, bufsize=0))
        os.close(sink)

    def __enter__(self):
        try:
            self.joined = self.finish()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for rank in self.ranks:
            rank.kill()
        for rank in self.ranks:
            rank.wait()
            rank.stdin.close()
        os.close(self.pipe)

    def leave(self):
        for rank in self.ranks:
            rank.stdin.close()
        for rank in self.ranks:
            with suppress(subprocess.TimeoutExpired):
                rank.wait(30)

    def start(self, *words):
        for rank in self.ranks:
            with suppress(BrokenPipeError):
                rank.stdin.write(" ".join(map(str, words)).encode() + b"\n")

    def finish(self, without=()):
        """Waits for all ranks but those of `without`. Each one's answer is left in `answers`."""
        deadline, answers = time.time() + self.patience, {}
        self.answers = answers
        while waiting := set(range(len(self.ranks))) - set(answers) - set(without):
            dead = {rank: self.ranks[rank].poll() for rank in waiting if self.ranks[rank].poll() is not None}
            more = os.read(self.pipe, 1 << 16) if select.select([self.pipe], [], [], 0.5)[0] else b""
            if not more and (dead or time.time() > deadline):
                raise Hung(f"ranks {sorted(waiting)} gave no answer in {self.patience} s; ended: {dead}")
            *lines, self.pending = (self.pending + more).split(b"\n")
            answers |= {answer["rank"]: answer for answer in map(json.loads, lines)}

        def every(key):
            return [answer.get(key, 0) for answer in answers.values()]

        def agreed(key):
            values = set(every(key))
            return values.pop() if len(values) == 1 else values

        seconds = round(max(every("returned")) - max(every("entered")), 2)
        return Outcome(agreed("status"), agreed("number"), sum(every("wrong")), seconds, max(every("err")))

    def call(self, *words):
        self.start(*words)
        return self.finish()

    def save(self, load, file, number, seed=None):
        self.call("load", load)
        self.call("fill", seed or number)
        return self.call("write", file, number)

    def read(self, load, file, number=0, expected=-1):
        """`expected` is a Model, a seed, or -1 for the seed that is the checkpoint's number."""
        self.call("load", load)
        if isinstance(expected, Model):
            return self.call("readm", file, number, expected.path())
        return self.call("read", file, number, expected)
