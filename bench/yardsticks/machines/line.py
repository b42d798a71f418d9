"""One machine's part in one line of a run: `bare`, a save or a restart."""
import argparse
import asyncio
import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from dataclasses import dataclass

import record
import samples
from meeting import Chair, Seat
from roles import BARE_PORT, LOGGING, Roles

WITH_PARITY = 1.125
FILE = "sheaf-bench"
# A machine that moves this many bytes within LOOK_SECONDS is in a call.
BUSY_BYTES, LOOK_SECONDS = 2_000_000, 0.25
# For how long a line waits for servers to come up, and for its file to be removed.
PREPARE_SECONDS = 40
PROFILE_SECONDS = 5
LOGS = ("samples", "catalog", "server", "sink", "aggregator", "job")
FAULTS = ("kill-aggregator", "pause-aggregator", "lose-server", "profile-server", "profile-node")


@dataclass
class Fault:
    action: str
    role: str
    number: int
    seconds: float

    @staticmethod
    def parse(text: str) -> "Fault":
        kind, number, seconds = text.split(":")
        if kind not in FAULTS:
            raise ValueError(kind)
        action, role = kind.split("-")
        return Fault(action, role, int(number), float(seconds))


class Line:
    def __init__(self, roles: Roles, options: argparse.Namespace) -> None:
        self.roles = roles
        self.hosts = roles.hosts
        self.options = options
        self.record: record.Record = {"label": options.label, "verb": options.verb, "host": roles.host, "began": time.time()}
        self.record |= {"gigabytes": options.gigabytes, "faults": []}
        self.deadline = time.monotonic() + options.limit

    def run(self) -> int:
        roles, work = self.roles, self.roles.work
        for name in LOGS:
            (work / f"{name}.log").write_bytes(b"")
        if not self.options.faults_stay:
            roles.start()
        if roles.host == self.hosts.catalog[0]:
            threading.Thread(target=self.preside).start()
        seat = Seat(self.hosts.catalog[0], roles.host)
        if not (roster := seat.hear("roster")):
            raise SystemExit("no roster")
        self.record |= {"met": time.time(), "address": seat.link.getsockname()[0]}
        parts = {"catalog": self.hosts.catalog, "server": self.hosts.servers, "aggregator": roster["aggregators"], "node": roster["nodes"]}
        self.record["role"] = next((role for role, hosts in parts.items() if roles.host in hosts), "spare")
        faults = [fault for fault in self.options.fault if parts[fault.role][fault.number] == roles.host]
        threading.Thread(target=self.inject, args=[faults], daemon=True).start()
        status = 0
        if roles.host in roster["nodes"]:
            status = self.bare(seat, roster) if self.options.verb == "bare" else self.bench(seat, roster)
            seat.reach("done")
        seat.hear("over")
        # The last sample must be from after the call.
        time.sleep(samples.SECONDS)
        logs = {name: (work / f"{name}.log").read_text(errors="replace").splitlines() for name in LOGS}
        self.record |= {"status": status, "ended": time.time(), "samples": record.differences(logs.pop("samples"))}
        self.record |= record.digest([line for log in logs.values() for line in log], set(self.hosts.servers))
        if any(fault.action == "profile" for fault in faults):
            self.record["profile"] = self.read_profile()
        record.write(self.record, self.options.out, self.options.room)
        return status

    def preside(self) -> None:
        expected = [host for host in self.hosts.servers + self.hosts.nodes if host not in self.options.without]
        expected += self.hosts.spares[: len(set(self.options.without) & set(self.hosts.nodes))]
        asyncio.run(Chair(self.options.limit).preside(self.roles.host, expected, self.prepare, self.choose))

    def prepare(self) -> None:
        """Waits for the servers, and removes the last checkpoint unless it is to be read."""
        if self.options.faults_stay:
            return
        deadline = time.monotonic() + PREPARE_SECONDS

        def sheaf(*words: str) -> str:
            command = ["sheaf", *words, "--cluster", str(self.roles.cluster)]
            return subprocess.run(command, capture_output=True, text=True, timeout=deadline - time.monotonic()).stdout

        with contextlib.suppress(subprocess.TimeoutExpired):
            while True:
                processes = json.loads(sheaf("status", "--json") or "{}").get("processes", [])
                self.record["down"] = [process["address"] for process in processes if not process["up"]]
                if processes and len(self.record["down"]) <= len(processes) // 100 + len(self.options.without):
                    break
                time.sleep(0.5)
            if self.options.verb != "restart":
                sheaf("rm", FILE)
        self.record["prepared"] = time.time()

    def choose(self, present: set[str]) -> dict[str, list[str]]:
        """A spare takes the place of each node that is missing, for as long as there are any."""
        present = present - set(self.options.without)
        spares = (host for host in self.hosts.spares if host in present)
        nodes = list(filter(None, (host if host in present else next(spares, None) for host in self.hosts.nodes)))
        listed = self.roles.work / "aggregators.json"
        if not self.options.faults_stay:
            step = self.options.separate
            listed.write_text(json.dumps(nodes[step - 1 :: step] if step else []))
        self.record["missing"] = [host for host in self.hosts.servers + self.hosts.nodes if host not in present]
        servers = [host for host in self.hosts.servers if host in present]
        return {"nodes": nodes, "servers": servers, "aggregators": json.loads(listed.read_text())}

    def finish(self, child: "subprocess.Popen[str]", seat: Seat) -> int:
        """Waits for it, but not beyond the end of the line."""
        while child.poll() is None:
            if "over" in seat.heard or time.monotonic() > self.deadline:
                os.killpg(child.pid, signal.SIGKILL)
            time.sleep(0.1)
        return child.returncode

    def bare(self, seat: Seat, roster: dict[str, list[str]]) -> int:
        nodes, servers = roster["nodes"], roster["servers"]
        first = nodes.index(self.roles.host) * len(servers) // len(nodes)
        sinks = [servers[(first + step) % len(servers)] for step in range(min(self.options.peers, len(servers)))]
        mebibytes = round(self.options.gigabytes * 1e9 * WITH_PARITY / len(nodes) / 2**20)
        command, pipe = ["bare", "send", str(mebibytes), "-", BARE_PORT, *sinks], subprocess.PIPE
        with (self.roles.work / "job.log").open("a") as log:
            sender = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=log, text=True, start_new_session=True)
        assert sender.stdin and sender.stdout
        if sender.stdout.readline():
            seat.reach("ready")
            self.record["start"] = seat.hear("start")
            print(self.record["start"], file=sender.stdin, flush=True)
        status = self.finish(sender, seat)
        self.record["bare"] = json.loads(sender.stdout.read() or "null")
        return status

    def bench(self, seat: Seat, roster: dict[str, list[str]]) -> int:
        roles, options, nodes, aggregators = self.roles, self.options, roster["nodes"], roster["aggregators"]
        cluster = str(roles.with_aggregators(aggregators) if aggregators else roles.cluster)
        if roles.host in aggregators and not options.faults_stay:
            number = str(aggregators.index(roles.host))
            roles.launch("aggregator", "sheaf", "aggregator", "--cluster", cluster, "--id", number, settings=LOGGING)
        seat.reach("ready")
        seat.hear("start")
        each, first = options.nodes_each, options.nodes_each * nodes.index(roles.host)
        jobs = [self.start_node(cluster, played, first + played, each * len(nodes)) for played in range(each)]
        status = 0
        for job in jobs:
            if failure := self.finish(job, seat):
                status = failure
                seat.reach("failed")
        self.record["report"] = (roles.work / "report-0.json").read_text()
        return status

    def start_node(self, cluster: str, played: int, number: int, count: int) -> "subprocess.Popen[str]":
        """Starts node `number` of `count`, after this machine has started `played` others. Its aggregator is on the first."""
        roles, options = self.roles, self.options
        name = f"{roles.host}-{played}" if played else roles.host
        command = ["sheaf", "bench", "--json", "--cluster", cluster, "--job", options.label, "--node", name, "--file", FILE]
        command += ["--size", str(options.ranks * count), "--ranks", str(options.ranks)]
        command += ["--first-rank", str(options.ranks * number), "--bytes", f"{options.gigabytes}GB"]
        command += ["--saves", "1", "--save-only"] if options.verb == "save" else ["--read-only"]
        command += options.further
        with (roles.work / f"report-{played}.json").open("w") as output, (roles.work / "job.log").open("a") as log:
            environment = LOGGING | dict(os.environ)
            return subprocess.Popen(command, stdout=output, stderr=log, text=True, env=environment, start_new_session=True)

    def inject(self, faults: list[Fault]) -> None:
        if faults:
            await_call()
        began = time.monotonic()
        for fault in sorted(faults, key=lambda fault: fault.seconds):
            time.sleep(max(began + fault.seconds - time.monotonic(), 0))
            if fault.action == "profile":
                perf = ["perf", "record", "-a", "-e", "cpu-clock", "-F", "999", "-o", str(self.roles.work / "perf.data")]
                subprocess.run([*perf, "sleep", str(PROFILE_SECONDS)], capture_output=True, check=False)
            elif self.roles.pid(fault.role):
                self.record["faults"].append([time.time(), f"{fault.action}-{fault.role}"])
                if fault.action == "pause":
                    self.roles.send(fault.role, signal.SIGSTOP)
                else:
                    self.roles.kill(fault.role)
                if fault.action == "lose":
                    self.roles.wipe(fault.role)

    def read_profile(self) -> str:
        command = ["perf", "report", "-i", str(self.roles.work / "perf.data"), "--stdio", "-q", "--percent-limit", "0.25", "--sort"]
        reports = (subprocess.run([*command, key], capture_output=True, text=True, check=False) for key in ("comm,dso", "comm,symbol"))
        return "\n".join(" ".join(line.split())[:160] for report in reports for line in (report.stdout + report.stderr).splitlines())


def await_call() -> None:
    """Returns when this machine's traffic shows that a call has begun."""
    while True:
        before = sum(samples.traffic())
        time.sleep(LOOK_SECONDS)
        if sum(samples.traffic()) - before > BUSY_BYTES:
            return
