"""A cluster whose roles are started one by one, each with the cluster file that its host has.

With CATALOG=etcd a catalog's host has three members.
"""
import json
import os
import signal
import socket
import subprocess
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Job, MiB, NAMES, OK, RELEASE, SCRATCH, attempt, deal, eventually, image, layout, new_name, read_or_empty, require, run

CONTROL = bool(os.environ.get("CONTROL"))
HAS_ETCD = os.environ.get("CATALOG") == "etcd"


class ClusterFile:
    """One version of the cluster file. It is a store for a `Job`."""

    def __init__(self, path):
        self.path, self.env = path, {"SHEAF_CLUSTER": str(path), "SHEAF_INTERFACE": "lo"}

    def sheaf(self, *words):
        return attempt(RELEASE / "sheaf", *words, **self.env, SHEAF_LOG="off")

    def kept(self):
        listed = self.sheaf("ls", "--json")
        files = [] if listed.returncode else json.loads(listed.stdout)["files"]
        return listed.stderr.strip() or {file["name"]: [one["number"] for one in file["checkpoints"]] for file in files}

    def save(self, file, number, size=MiB):
        source = SCRATCH / new_name()
        source.write_bytes(image(size, number))
        return self.sheaf("import", source, file, "--checkpoint", number)

    def saves(self, file, *numbers, size=MiB):
        for number in numbers:
            saved = self.save(file, number, size)
            require(saved.returncode == 0, f"save {number} of {file}: {saved.stderr}")

    def restart(self, file, size=MiB):
        """What a new job of one rank gets from a read of the newest checkpoint."""
        with Job(self, 1, 1) as job:
            outcome = job.read(layout(deal(size, 65536, 2), size), file) if job.joined.status == OK else job.joined
            job.leave()
        return outcome


class EtcdMembers:
    """Three members and their children, which are stopped and paused as one process."""

    def __init__(self, command, log):
        self.members = [subprocess.Popen([*command, "--id", str(it)], stdout=log, stderr=log, process_group=0) for it in range(3)]

    def send_signal(self, number):
        for member in self.members:
            os.killpg(member.pid, number)

    def kill(self):
        self.send_signal(signal.SIGKILL)

    def wait(self):
        for member in self.members:
            member.wait()


class Site:
    """In a `with`, which kills its roles at its end. A host is a name, which has one port and one data folder."""

    def __init__(self):
        self.dir, self.ports, self.running = SCRATCH / new_name(), {}, {}
        run(RELEASE / "sheaf", "init", self.dir, "--catalog", "127.0.0.1", "--servers", "127.0.0.1,127.0.0.2,127.0.0.3")
        self.id = re.search(r'(?m)^id = ".*"', (self.dir / "cluster.toml").read_text())[0]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop(*self.running)

    def port(self, host):
        if host not in self.ports:
            # This keeps the port from everybody else. The role can bind it too, since this does not listen.
            self.ports[host] = socket.socket()
            self.ports[host].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            self.ports[host].bind(("127.0.0.1", 0))
        return self.ports[host].getsockname()[1]

    def file(self, name, catalog, servers, more=lambda number: ""):
        """Writes or replaces a cluster file. `servers` has a host for each number, or None, and `more` gives a server's other lines."""
        def place(host):
            return f'address = "127.0.0.1:{self.port(host)}"\ndir = "data/{host}"\n'
        text = f'{self.id}\n[catalog]\nkind = "embedded"\n[[catalog.members]]\nid = 0\n{place(catalog)}'
        if HAS_ETCD:
            text = f'{self.id}\n[catalog]\nkind = "etcd"\n'
            for number, member in enumerate(hosts(f"{catalog}/", 3)):
                text += f'[[catalog.members]]\nid = {number}\n{place(member)}peer_address = "127.0.0.1:{self.port(member + "/peer")}"\n'
        text += "".join(f"[[servers]]\nid = {number}\n{place(host)}{more(number)}\n" for number, host in enumerate(servers) if host)
        (self.dir / "new").write_text(text)
        return ClusterFile((self.dir / "new").rename(self.dir / f"{name}.toml"))

    def start(self, host, file, *words):
        with open(self.dir / f"{host}.log", "ab") as log:
            self.running[host] = subprocess.Popen([RELEASE / "sheaf", *map(str, words), "--cluster", file.path], stdout=log, stderr=log)
        def listens():
            return run("ss", "-Hltn", f"sport = :{self.port(host)}")
        require(eventually(lambda: listens() or self.running[host].poll() is not None, 30), f"{host} does not start")

    def start_catalog(self, file, host, *flags):
        if not HAS_ETCD:
            self.start(host, file, "catalog", "--id", 0, *flags)
            return
        with open(self.dir / f"{host}.log", "ab") as log:
            self.running[host] = EtcdMembers([RELEASE / "sheaf", "catalog", *flags, "--cluster", file.path], log)
        require(eventually(lambda: "the catalog does not answer" not in file.sheaf("ls").stderr, 90), f"{host} does not start")

    def start_servers(self, file, hosts):
        for number, host in enumerate(hosts):
            if host:
                self.start(host, file, "server", "--id", number)

    def stop(self, *hosts):
        for process in [self.running.pop(host) for host in hosts]:
            process.kill(), process.wait()

    def signal(self, number, *hosts):
        for host in hosts:
            self.running[host].send_signal(number)

    def data(self, host):
        return self.dir / "data" / host

    def log(self, *hosts):
        return "".join(read_or_empty(self.dir / f"{host}.log") for host in hosts)

    def logs(self, event, *hosts):
        require(eventually(lambda: event in self.log(*hosts), 90), f"none of {hosts} logs {event}")


def hosts(prefix, count):
    return [f"{prefix}{number}" for number in range(count)]


def shown(outcome):
    return f"checkpoint {outcome.number}" if outcome.status == OK else f"{NAMES[outcome.status]} ({outcome.error})"


def replace_hung_catalog(site, servers, hung, more=lambda number: ""):
    """Starts a cluster and saves to it. Pauses the `hung` hosts, among which the catalog is "former", and recovers without them on a
    catalog at another address. Gives the old cluster file and the new."""
    old, new = site.file("old", "former", servers, more), site.file("new", "catalog", servers, more)
    site.start_catalog(old, "former", "--format")
    site.start_servers(old, servers)
    old.saves("ocean", 1)
    site.signal(signal.SIGSTOP, *hung)
    others = [None if host in hung else host for host in servers]
    site.stop(*filter(None, others))
    site.start_catalog(new, "catalog", "--format")
    site.start_servers(new, others)
    require((recovered := new.sheaf("recover")).returncode == 0, f"the recovery fails: {recovered.stderr}")
    new.saves("ocean", 2, size=16 * MiB)
    return old, new
