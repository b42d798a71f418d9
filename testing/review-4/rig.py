"""Real clusters and jobs, and the record of everything that is done to them."""
import contextlib, itertools, json, os, random, re, select, shutil, signal, subprocess, threading, time
from pathlib import Path

from check import *

HERE = Path(__file__).resolve().parent
BUILD = Path(os.environ.get("SHEAF_BUILD", HERE / "../../target/debug")).resolve()
SCRATCH = Path(os.environ.get("SCRATCH", "/tmp/sheaf-review-4"))
BLOCK, MB = 8200, 8200 * 128
sleep = time.sleep


def sh(*args):
    subprocess.run([str(arg) for arg in args], check=True, stdout=subprocess.DEVNULL)


def eventually(holds, limit):
    """The seconds until `holds()`, or None."""
    began = time.time()
    while not holds():
        if time.time() > began + limit:
            return None
        sleep(0.1)
    return round(time.time() - began, 1) + 0.01


def alive(pid):
    with contextlib.suppress(OSError):
        tasks = Path(f"/proc/{pid}/task").iterdir()
        return any((task / "stat").read_text().split(") ")[1][0] != "Z" for task in tasks)


class Rig:
    def __init__(self, name):
        self.top = SCRATCH / name
        shutil.rmtree(self.top, ignore_errors=True)
        self.dir, self.traps = self.top / "c", self.top / "traps"
        self.dir.mkdir(parents=True), self.traps.mkdir()
        self.file, self.began, self.seeds = self.dir / "cluster.toml", time.time(), itertools.count(1)
        self.events, self.own, self.jobs, self.mounts, self.stop = [], {}, [], [], False
        self.env = {**os.environ, "SHEAF_TRAPS": str(self.traps), "SHEAF_CLUSTER": str(self.file)}
        self.errors, self.threads, self.sizes = open(self.top / "ranks.log", "a"), [], {}
        sh("cc", "-O2", f"-I{HERE}/../../include", HERE / "client.c", f"-L{BUILD}", "-lsheaf",
           f"-Wl,-rpath,{BUILD}", "-o", self.top / "client")

    def now(self):
        return round(time.time() - self.began, 7)

    def record(self, op, **fields):
        self.events.append(event := {"op": op, "t0": self.now(), **fields})
        return event

    def note(self, what):
        self.record("note", what=what)

    def expect(self, promise, holds, what):
        self.record("expect", promise=promise, holds=bool(holds), what=what)

    @contextlib.contextmanager
    def excusing(self, *statuses, job=None):
        event = self.record("excuse", statuses=statuses, t1=1e9, job=job)
        yield
        event["t1"] = self.now()

    def sheaf(self, *args, file=None, limit=90):
        env, t0 = {**self.env, "SHEAF_CLUSTER": str(file or self.file)}, self.now()
        try:
            done = subprocess.run([BUILD / "sheaf", *map(str, args)], env=env, timeout=limit,
                                  capture_output=True, text=True)
            code, text = done.returncode, done.stdout + (done.stderr if done.returncode else "")
        except subprocess.TimeoutExpired:
            code, text = HUNG, ""
        self.record("command", args=list(map(str, args)), t0=t0, t1=self.now(), code=code, text=text[:300])
        return code, text.strip()

    def create(self, servers=10, keep=2, parity=1, catalog="embedded", aggregators=2):
        self.events.insert(0, {"op": "start", "t0": 0, "keep": keep})
        self.servers = [f"server-{i}" for i in range(servers)]
        self.members = [f"catalog-{i}" for i in range(3 if catalog == "etcd" else 1)]
        code, text = self.sheaf("up", self.dir, "--servers", servers, "--keep", keep, "--parity", parity,
                                "--catalog", catalog, "--aggregators", aggregators)
        assert code == 0, text

    def up(self):
        code, text = self.sheaf("up", self.dir)
        self.expect(7, code == 0, f"sheaf up: {text[:300] if code else 0}")

    def status(self):
        return json.JSONDecoder().raw_decode(self.sheaf("status", "--json")[1])[0]

    def pid(self, name):
        if name in self.own:
            return self.own[name].pid
        return int((self.dir / f"run/{name}.pid").read_text().split()[0])

    def start(self, name, file=None, alias=None, flags=()):
        role, number = name.split("-")
        log = open(self.top / f"{alias or name}.log", "a")
        self.own[alias or name] = subprocess.Popen(
            [BUILD / "sheaf", role, "--id", number, "--cluster", file or self.file, *flags],
            env=self.env, stdout=log, stderr=log)

    def signal(self, number, *names):
        self.record("fault", what=f"{number.name} {' '.join(names)}")
        pids = [pid for pid in map(self.pid, names) if alive(pid)]
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *names):
        pids = self.signal(signal.SIGKILL, *names)
        eventually(lambda: not any(map(alive, pids)), 10)
        for name in names:
            name in self.own and self.own.pop(name).wait()

    def pause(self, *names):
        self.signal(signal.SIGSTOP, *names)

    def resume(self, *names):
        self.signal(signal.SIGCONT, *names)

    def folder(self, name):
        return self.dir / "data" / name

    def wipe(self, *names):
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.folder(name))

    def backup(self, label="backup", names=None):
        names = names or self.members
        self.pause(*names), sleep(0.1)
        shutil.rmtree(self.top / label, ignore_errors=True), (self.top / label).mkdir()
        sh("cp", "-a", "--sparse=always", *map(self.folder, names), self.top / label)
        self.resume(*names)

    def restore(self, label="backup", names=None):
        self.wipe(*(names := names or self.members))
        sh("cp", "-a", "--sparse=always", *[self.top / label / n for n in names], self.dir / "data")

    def recover(self, **options):
        t0, (code, text) = self.now(), self.sheaf("recover", **options)
        self.expect(8, code == 0, f"recover took {self.now() - t0:.1f} s: {code} {text[:300]}")

    def other_file(self, label, text):
        """Another host's cluster file."""
        (folder := self.top / label).mkdir()
        (folder / "secret").symlink_to(self.dir / "secret"), (folder / "data").symlink_to(self.dir / "data")
        (folder / "cluster.toml").write_text(text)
        return folder / "cluster.toml"

    def publish(self, text):
        (self.dir / "new").write_text(text), (self.dir / "new").rename(self.file)

    def mount(self, path, kind, megabytes):
        path.mkdir(parents=True, exist_ok=True)
        if kind == "tmpfs":
            sh("mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", path)
        else:
            image = self.top / f"{len(self.mounts)}.img"
            sh("truncate", "-s", f"{megabytes}M", image), sh("mkfs.ext4", "-q", image)
            sh("mount", "-o", "loop", image, path), (path / "lost+found").rmdir()
        self.mounts.append(path)

    def freeze(self, path, flag="-f"):
        assert path in self.mounts and os.path.ismount(path)
        self.record("fault", what=f"fsfreeze {flag} {path.name}"), sh("fsfreeze", flag, path)

    def trap(self, pid, step, action="stop"):
        (self.traps / f"{pid}.{step}").write_text(action)
        return lambda: (self.traps / f"{pid}.{step}.sprung").exists()

    def stored(self):
        total = 0
        for path in self.dir.glob("data/server-*/*.sealed"):
            with contextlib.suppress(OSError):
                total += path.stat().st_size
        return total

    def remove(self, name, file=None):
        t0 = self.now()
        while (done := self.sheaf("rm", name, file=file))[0] and "there is no file" not in done[1]:
            assert self.now() < t0 + 150, done
            sleep(0.5)
        self.record("rm", file=name, t0=t0, t1=self.now())

    def spawn(self, work, *args):
        self.threads.append(thread := threading.Thread(target=work, args=args, daemon=True))
        thread.start()
        return thread

    def audit(self):
        """A new job reads the newest checkpoint of every file, and the last numbers that were tried."""
        job = Job(self, 3)
        for name in list(self.sizes):
            tried = [e["number"] for e in self.events if e["op"] == "W" and e["file"] == name]
            for number in [0, *sorted(set(tried[-5:]))]:
                job.read(name, number)
        job.leave()

    def load(self, writers=3, size=6 * MB):
        """Jobs that save, wholly and in part, read and remove, until `unload`."""
        def work(name, dice, is_reader):
            job, number = None, 0
            while not self.stop:
                job = job if job and job.usable else Job(self, dice.randint(2, 4))
                roll = dice.random()
                if not job.usable:
                    sleep(0.3)
                elif is_reader:
                    name = f"f{dice.randrange(writers)}"
                    last = [e["number"] for e in self.events[-300:] if e["op"] == "W" and e["file"] == name]
                    job.read(name, 0 if roll < 0.5 or not last else max(1, last[-1] - dice.randrange(4)))
                elif roll < 0.05:
                    self.remove(name)
                    number = 0
                elif roll < 0.1:
                    job.leave()
                else:
                    number += job.write(name, number + 1, mask=dice.choice([15, 15, 1, 6, 8])) == OK
                sleep(dice.random() * 0.2)
            job and job.leave()

        self.stop = False
        self.sizes.update({f"f{i}": size for i in range(writers)})
        self.loaders = [self.spawn(work, f"f{i}", random.Random(i), i >= writers) for i in range(writers + 2)]

    def unload(self):
        self.stop = True
        for thread in self.loaders:
            thread.join()

    def close(self):
        self.stop = True
        for path in self.mounts:
            subprocess.run(["fsfreeze", "-u", path], stderr=subprocess.DEVNULL)
        for process in [*self.own.values(), *[rank for job in self.jobs for rank in job.ranks]]:
            process and (process.kill(), process.wait())
        subprocess.run([BUILD / "sheaf", "down", self.dir], capture_output=True)
        subprocess.run(["cp", "-a", self.dir / "log", self.top])
        for path in reversed(self.mounts):
            subprocess.run(["umount", path])
        for path in self.top.iterdir():
            if path.name != "log" and path.suffix != ".log":
                shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()


class Job:
    """Ranks on two nodes by default. A call that has no answer after `limit` seconds has hung."""

    def __init__(self, rig, size, file=None, limit=100, between=lambda: None, nodes=2, **env):
        self.rig, self.name, self.limit, self.ranks, self.usable = rig, f"j{next(rig.seeds)}", limit, [], True
        rig.jobs.append(self)
        t0 = rig.now()
        for rank in range(size):
            mine = {"SHEAF_CLUSTER": str(file or rig.file), "SHEAF_JOB": self.name, "SHEAF_RANK": str(rank),
                    "SHEAF_SIZE": str(size), "SHEAF_NODE": f"n{rank % nodes}"}
            self.ranks.append(subprocess.Popen(rig.top / "client", env={**rig.env, **mine, **env}, bufsize=0,
                                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=rig.errors))
            rank or between()
        self.usable = self.collect("join", t0) == OK

    def answer(self, rank, deadline):
        poll = select.poll()
        poll.register(rank.stdout, select.POLLIN)
        if not poll.poll(max(0, deadline - time.time()) * 1000):
            return {"status": HUNG}
        if not (words := os.read(rank.stdout.fileno(), 1 << 16).decode().split(" ", 7))[0]:
            return {"status": DEAD if rank.wait() == -9 else f"exit {rank.returncode}"}
        status, number, *seeds, touched = map(int, words[:7])
        return dict(status=status, number=number, seeds=seeds, touched=touched, message=words[7].strip())

    def collect(self, op, t0, **fields):
        deadline = time.time() + self.limit
        ranks = [self.answer(rank, deadline) for rank in self.ranks]
        self.last = self.rig.record(op, t0=t0, t1=self.rig.now(), job=self.name, ranks=ranks, **fields)
        self.took = self.last["t1"] - t0
        self.usable = not {rank["status"] for rank in ranks} & {HUNG, DEAD, PEER_LOST}
        return next(iter(statuses(self.last)), DEAD)

    def call(self, op, name, number, seed=0, mask=0):
        if not self.usable:
            return None
        t0 = self.rig.now()
        for rank in self.ranks:
            with contextlib.suppress(BrokenPipeError):
                rank.stdin.write(f"{op} {name} {number} {self.rig.sizes[name]} {seed} {mask}\n".encode())
        return self.collect(op, t0, file=name, number=number, seed=seed, mask=mask)

    def write(self, name, number, size=20 * MB, mask=15):
        self.rig.sizes.setdefault(name, size)
        return self.call("W", name, number, next(self.rig.seeds), mask)

    def read(self, name, number=0):
        return self.call("R", name, number)

    def leave(self):
        self.usable = False
        for rank in self.ranks:
            rank.stdin.close()
        for rank in self.ranks:
            with contextlib.suppress(subprocess.TimeoutExpired):
                rank.wait(10)
