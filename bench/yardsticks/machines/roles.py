"""Who plays what, and the processes of one machine."""
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import asdict, dataclass
from pathlib import Path

import samples

BARE_PORT = "7600"
# Servers dial each other when they start, so they do not all start at once.
SECONDS_BETWEEN_SERVERS = 0.04
# Every request, every task, and the events of docs/watching.md.
LOGGING = {"SHEAF_LOG_FORMAT": "json", "SHEAF_LOG": "info,sheaf_requests=trace,sheaf_coordinator::events=debug"}
AGGREGATOR = '\n[[aggregators]]\nid = {number}\naddress = "{host}:7400"\nnode = "{host}"\n'


@dataclass
class Hosts:
    """It is kept beside the cluster file."""

    catalog: list[str]
    servers: list[str]
    nodes: list[str]
    spares: list[str]
    data: str
    tunnel: str | None

    def init(self, cluster: Path, node_ports: str | None) -> None:
        command = ["sheaf", "init", str(cluster), "--data", self.data]
        command += ["--catalog", ",".join(self.catalog), "--servers", ",".join(self.servers)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        if node_ports:
            first, last = node_ports.split("-")
            file = cluster / "cluster.toml"
            file.write_text(f"node_ports = {{ start = {first}, end = {last} }}\n{file.read_text()}")
        (cluster / "hosts.json").write_text(json.dumps(asdict(self)))


class Roles:
    def __init__(self, cluster: Path, host: str, work: Path) -> None:
        self.cluster = cluster
        self.host = host
        self.work = work
        self.hosts = Hosts(**json.loads((cluster / "hosts.json").read_text()))
        work.mkdir(parents=True, exist_ok=True)

    def pid(self, name: str) -> int | None:
        """The process that was started under this name, if it still runs."""
        try:
            pid, began = (self.work / f"{name}.pid").read_text().split()
            fields = samples.process_fields(int(pid))
        except OSError:
            return None
        # After a power cut, the number may be another process's.
        return int(pid) if fields[samples.BEGAN] == began and fields[samples.STATE] != "Z" else None

    def launch(self, name: str, *command: str, settings: dict[str, str] | None = None) -> None:
        if self.pid(name):
            return
        environment = os.environ | {"SHEAF_LOG_FORMAT": "json"} | (settings or {})
        with (self.work / f"{name}.log").open("a") as log:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, env=environment)
        (self.work / f"{name}.pid").write_text(f"{child.pid} {samples.process_fields(child.pid)[samples.BEGAN]}")

    def send(self, name: str, number: signal.Signals) -> None:
        if pid := self.pid(name):
            # The whole group, since a member of the catalog has etcd as its child.
            os.killpg(pid, number)

    def kill(self, name: str) -> None:
        self.send(name, signal.SIGKILL)
        while self.pid(name):
            time.sleep(0.01)

    def start(self, is_new: bool = False) -> None:
        """Starts whatever does not run, and ends the aggregator, which only some lines have."""
        Path(self.hosts.data).mkdir(parents=True, exist_ok=True)
        self.launch("samples", sys.executable, samples.__file__, *filter(None, [self.hosts.tunnel]))
        self.kill("aggregator")
        for role, hosts in ("catalog", self.hosts.catalog), ("server", self.hosts.servers):
            if self.host in hosts:
                number = hosts.index(self.host)
                if is_new:
                    time.sleep(number * SECONDS_BETWEEN_SERVERS)
                first = ["--format"] if role == "catalog" and is_new else []
                self.launch(role, "sheaf", role, "--cluster", str(self.cluster), "--id", str(number), *first)
        if self.host in self.hosts.servers:
            self.launch("sink", "bare", "sink", BARE_PORT, self.hosts.data, self.host)

    def with_aggregators(self, hosts: list[str]) -> Path:
        """A copy of the cluster's folder that lists these. Servers keep the one without, so they need not be told."""
        folder = self.work / "separate"
        shutil.copytree(self.cluster / "secret", folder / "secret", dirs_exist_ok=True)
        entries = (AGGREGATOR.format(number=number, host=host) for number, host in enumerate(hosts))
        (folder / "new").write_text((self.cluster / "cluster.toml").read_text() + "".join(entries))
        (folder / "new").replace(folder / "cluster.toml")
        return folder

    def stop(self) -> None:
        for name in ("aggregator", "server", "catalog", "sink", "samples"):
            self.kill(name)
        for role in ("server", "catalog"):
            self.wipe(role)

    def wipe(self, role: str) -> None:
        hosts = self.hosts.servers if role == "server" else self.hosts.catalog
        if self.host in hosts:
            shutil.rmtree(Path(self.hosts.data, f"{role}-{hosts.index(self.host)}"), ignore_errors=True)
