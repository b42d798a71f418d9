#!/usr/bin/env python3
"""One machine's part in a run on many. Give every machine the same command, with its own --host. See README.md."""
import argparse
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
WITH_PARITY = 1.125
# A machine that moves this many bytes within LOOK_SECONDS is in a call.
BUSY_BYTES = 5_000_000
LOOK_SECONDS = 0.25
FAULTS = ("kill-aggregator", "pause-aggregator", "lose-server")


@dataclass
class Hosts:
    """Who plays what. It is kept beside the cluster file."""

    catalog: list[str]
    server: list[str]
    aggregator: list[str]
    node: list[str]
    data: str


@dataclass
class Fault:
    kind: str
    host: str
    seconds: float

    @staticmethod
    def parse(text: str) -> "Fault":
        kind, host, seconds = text.split(":")
        if kind not in FAULTS:
            raise ValueError(kind)
        return Fault(kind, host, float(seconds))


class Machine:
    def __init__(self, cluster: Path, host: str, out: Path) -> None:
        self.cluster = cluster
        self.host = host
        self.out = out
        self.hosts = Hosts(**json.loads((cluster / "hosts.json").read_text()))
        out.mkdir(parents=True, exist_ok=True)

    def note(self, **fields: object) -> None:
        with (self.out / "events.jsonl").open("a") as events:
            print(json.dumps({"time": time.time(), **fields}), file=events)

    def pid(self, name: str) -> int | None:
        """The process that was started under this name, if it still runs."""
        try:
            pid, began = (self.out / f"{name}.pid").read_text().split()
            fields = samples.process_fields(int(pid))
        except OSError:
            return None
        # After a power cut, the number may be another process's.
        return int(pid) if fields[samples.BEGAN] == began and fields[samples.STATE] != "Z" else None

    def launch(self, name: str, *command: str) -> None:
        if self.pid(name):
            return
        with (self.out / f"{name}.log").open("a") as log:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
        (self.out / f"{name}.pid").write_text(f"{child.pid} {samples.process_fields(child.pid)[samples.BEGAN]}")

    def send(self, name: str, number: signal.Signals) -> None:
        if pid := self.pid(name):
            # The whole group, since a member of the catalog has etcd as its child.
            os.killpg(pid, number)

    def kill(self, name: str) -> None:
        self.send(name, signal.SIGKILL)
        while self.pid(name):
            time.sleep(0.01)

    def start(self, is_new: bool, sample_seconds: float) -> None:
        Path(self.hosts.data).mkdir(parents=True, exist_ok=True)
        self.launch("samples", sys.executable, samples.__file__, "take", str(sample_seconds))
        roles = {"catalog": self.hosts.catalog, "server": self.hosts.server, "aggregator": self.hosts.aggregator}
        for role, hosts in roles.items():
            if self.host in hosts:
                first = ["--format"] if role == "catalog" and is_new else []
                self.launch(role, "sheaf", role, "--cluster", str(self.cluster), "--id", str(hosts.index(self.host)), *first)
        if self.host in self.hosts.server:
            self.launch("sink", "bare", "sink", BARE_PORT, self.hosts.data, "0.0.0.0")
        self.send("aggregator", signal.SIGCONT)

    def stop(self) -> None:
        for name in ("aggregator", "server", "catalog", "sink", "samples"):
            self.kill(name)
        for role in ("server", "catalog"):
            self.wipe(role)

    def wipe(self, role: str) -> None:
        for folder in Path(self.hosts.data).glob(f"{role}-[0-9]*"):
            shutil.rmtree(folder)

    def bare(self, label: str, gigabytes: float, peers: int, start: int) -> None:
        nodes = self.hosts.node
        servers = self.hosts.server
        if self.host not in nodes:
            return
        first = nodes.index(self.host) * len(servers) // len(nodes)
        sinks = [servers[(first + step) % len(servers)] for step in range(min(peers, len(servers)))]
        mebibytes = round(gigabytes * 1e9 * WITH_PARITY / len(nodes) / 2**20)
        printed = subprocess.check_output(["bare", "send", str(mebibytes), str(start), BARE_PORT, *sinks])
        self.note(label=label, call="bare", start=start, **json.loads(printed))

    def bench(self, label: str, gigabytes: float, ranks: int, further: list[str]) -> int:
        nodes = self.hosts.node
        if self.host not in nodes:
            return 0
        command = ["sheaf", "bench", "--json", "--cluster", str(self.cluster), "--job", label, "--node", self.host]
        command += ["--size", str(ranks * len(nodes)), "--ranks", str(ranks)]
        command += ["--first-rank", str(ranks * nodes.index(self.host)), "--bytes", f"{gigabytes}GB", *further]
        with (self.out / f"{label}.json").open("w") as report, (self.out / f"{label}.log").open("w", 1) as log:
            driver = subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True)
            for line in driver.stderr or ():
                log.write(line)
                call, found, seconds = line.removesuffix(" s\n").partition(" took ")
                if found and line.startswith(("two-phase: ", "plain: ")):
                    self.note(label=label, call=call, start=time.time() - float(seconds), seconds=float(seconds))
        self.note(label=label, status=driver.wait())
        return driver.returncode

    def inject(self, faults: list[Fault]) -> None:
        own = sorted((fault for fault in faults if fault.host == self.host), key=lambda fault: fault.seconds)
        if own:
            await_call()
        began = time.monotonic()
        for fault in own:
            time.sleep(max(began + fault.seconds - time.monotonic(), 0))
            role = fault.kind.split("-")[1]
            if not self.pid(role):
                sys.exit(f"no {role} runs on {self.host}")
            self.note(fault=fault.kind)
            if fault.kind == "pause-aggregator":
                self.send(role, signal.SIGSTOP)
            else:
                self.kill(role)
                self.wipe(role)


def await_call() -> None:
    """Returns when this machine's traffic shows that a call has begun."""
    while True:
        before = sum(samples.traffic())
        time.sleep(LOOK_SECONDS)
        if sum(samples.traffic()) - before > BUSY_BYTES:
            return


def init(cluster: Path, hosts: Hosts, node_ports: str | None) -> None:
    command = ["sheaf", "init", str(cluster), "--data", hosts.data]
    command += ["--catalog", ",".join(hosts.catalog), "--servers", ",".join(hosts.server)]
    if hosts.aggregator:
        command += ["--aggregators", ",".join(hosts.aggregator)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    if node_ports:
        first, last = node_ports.split("-")
        file = cluster / "cluster.toml"
        file.write_text(f"node_ports = {{ start = {first}, end = {last} }}\n{file.read_text()}")
    (cluster / "hosts.json").write_text(json.dumps(asdict(hosts)))


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the folder that init makes")
    parser.add_argument("--host", help="this machine, as init was told")
    parser.add_argument("--out", type=Path, help="a folder for this machine's logs and results")
    verbs = parser.add_subparsers(dest="verb", required=True)

    verb = verbs.add_parser("init", help="once, anywhere: make the folder that every machine needs a copy of")
    for role in ("catalog", "servers", "nodes"):
        verb.add_argument(f"--{role}", nargs="+", required=True, metavar="HOST")
    verb.add_argument("--data", required=True, help="where servers and the catalog keep their folders")
    verb.add_argument("--separate", action="store_true", help="with an aggregator on every second node")
    verb.add_argument("--node-ports", metavar="FIRST-LAST", help="for a firewall")

    verb = verbs.add_parser("start", help="start or wake this machine's roles, and take samples")
    verb.add_argument("--format", action="store_true", help="for a new cluster")
    verb.add_argument("--sample-seconds", type=float, default=1)

    verbs.add_parser("stop", help="kill what start started, and REMOVE the roles' data")

    bare = verbs.add_parser("bare", help="the same bytes and their parity, with none of Sheaf's code")
    bare.add_argument("--peers", type=int, default=18, help="servers that each node sends to")
    bare.add_argument("--at", type=int, required=True, help="the Unix time at which all begin, some seconds from now")
    bench = verbs.add_parser("bench", help="sheaf bench, which also gets any options that are unknown here")
    bench.add_argument("--ranks", type=int, default=16, help="on each node")
    for verb in (bare, bench):
        verb.add_argument("--label", required=True, help="a new name for this run")
        verb.add_argument("--gigabytes", type=float, required=True, help="of all nodes together")

    verb = verbs.add_parser("inject", help="wait for the next call, and cause faults that last until the next start")
    verb.add_argument("faults", nargs="+", type=Fault.parse, metavar="KIND:HOST:SECONDS", help=", ".join(FAULTS))

    options, further = parser.parse_known_args()
    options.further = further
    if options.further and options.verb != "bench":
        parser.error(f"unknown options: {' '.join(options.further)}")
    if options.verb != "init" and not (options.host and options.out):
        parser.error(f"{options.verb} needs --host and --out")
    return options


def main() -> None:
    options = parse()
    if options.verb == "init":
        aggregators = options.nodes[1::2] if options.separate else []
        init(options.cluster, Hosts(options.catalog, options.servers, aggregators, options.nodes, options.data), options.node_ports)
        return
    machine = Machine(options.cluster, options.host, options.out)
    match options.verb:
        case "start":
            machine.start(options.format, options.sample_seconds)
        case "stop":
            machine.stop()
        case "bare":
            machine.bare(options.label, options.gigabytes, options.peers, options.at)
        case "bench":
            sys.exit(machine.bench(options.label, options.gigabytes, options.ranks, options.further))
        case "inject":
            machine.inject(options.faults)


if __name__ == "__main__":
    main()
