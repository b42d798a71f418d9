#!/usr/bin/env python3
"""Prints the processor seconds a GB of a save and a restart on servers, by role.

It is a small copy of Cirrus-9 on one machine: nodes of two cores and 16 ranks, and servers of one core.
Saves are gathered, as they are at full size. The first call of each kind is left out.

    bench/scripts/rig.py target/release/sheaf FOLDER [--separate 1] [--perf] [-- options of sheaf bench]

FOLDER must not exist. `--perf` and `--strace` need those tools, and the right to trace processes.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

Call = dict[str, Any]
Process = subprocess.Popen[str]

SAMPLES_A_SECOND = 997
KINDS = ("save", "restart")
# A sample counts under the first row that matches: by its innermost function, or in the kernel by any.
USER_ROWS = {"cipher": "aes|gcm|ghash", "CRC": "crc", "parity": "parity", "copies": "memmove|memcpy|memset", "other": ""}
KERNEL_ROWS = {
    "receiving": "net_rx_action|sys_recv",
    "sending": "sys_send",
    "reading and writing files": "sys_pwrite|sys_pread",
    "opening, looking up and syncing": "sys_openat|sys_close|__fput|statx|statfs|rename|sync|unlink",
    "waking and sleeping": "futex|sys_epoll|eventfd_write|sched_yield|schedule",
    "page faults": "exc_page_fault|sys_mmap|sys_munmap|sys_madvise|sys_brk",
    "other": "",
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sheaf")
    parser.add_argument("folder", type=Path)
    parser.add_argument("bench", nargs="*", help="further options of sheaf bench")
    parser.add_argument("--bytes", default="2GB")
    for name, default in {"nodes": 2, "ranks": 16, "servers": 19, "parity": 2, "saves": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--separate", type=int, default=0, help="so many separate aggregators, on the nodes' cores")
    parser.add_argument("--server-cores", type=int, default=6, help="the servers share so many cores")
    parser.add_argument("--perf", action="store_true", help="say where the time goes")
    parser.add_argument("--strace", action="store_true", help="count system calls, which spoils the times")
    return parser.parse_intermixed_args()


def children(pid: int) -> list[int]:
    try:
        return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]
    except OSError:
        return []


class Rig:
    """A cluster and a job, whose processes end when `ending` does."""

    def __init__(self, options: argparse.Namespace, ending: ExitStack) -> None:
        self.options, self.ending = options, ending
        self.cluster = options.folder / "cluster.toml"
        self.cores = sorted(os.sched_getaffinity(0), reverse=True)
        if len(self.cores) < 2 * options.nodes + options.server_cores:
            sys.exit("there are too few cores: lower --nodes or --server-cores")
        self.pids: dict[str, list[int]] = {}

    def start(self, cores: list[int], arguments: list[object], **streams: Any) -> Process:
        command = ["taskset", "-c", ",".join(map(str, cores)), self.options.sheaf, *map(str, arguments)]
        environment = os.environ | {"SHEAF_DOMAINS": "gather"}
        process = subprocess.Popen([*command, "--cluster", str(self.cluster)], env=environment, text=True, **streams)
        self.ending.callback(self.stop, process)
        return process

    @staticmethod
    def stop(process: Process) -> None:
        if process.poll() is None:
            for child in children(process.pid):
                os.kill(child, signal.SIGKILL)
            process.kill()
            process.wait()

    def start_role(self, role: str, number: int, cores: list[int]) -> int:
        with (self.options.folder / f"{role}-{number}.out").open("w") as log:
            return self.start(cores, [role, "--id", number], stdout=log, stderr=log).pid

    def node_cores(self, node: int) -> list[int]:
        return self.cores[2 * node : 2 * node + 2]

    def start_cluster(self) -> None:
        options = self.options
        shape = ["--servers", options.servers, "--aggregators", options.separate, "--keep", 2, "--parity", options.parity]
        # This only writes the cluster's files. The roles are then started again, each on its cores.
        for command in (["up", options.folder, *shape], ["down", options.folder]):
            subprocess.run([options.sheaf, *map(str, command)], check=True, stdout=subprocess.DEVNULL)
        step = options.nodes // max(options.separate, 1)
        text = re.sub(r'node = "n(\d+)"', lambda node: f'node = "n{int(node[1]) * step}"', self.cluster.read_text())
        self.cluster.write_text(text)
        self.start_role("catalog", 0, self.cores)
        shared = self.cores[2 * options.nodes :][: options.server_cores]
        self.pids["server"] = [self.start_role("server", n, [shared[n % len(shared)]]) for n in range(options.servers)]
        self.pids["aggregator"] = [self.start_role("aggregator", n, self.node_cores(n * step)) for n in range(options.separate)]
        time.sleep(1.5)

    def start_job(self) -> Process:
        """Gives the first node's `sheaf bench`, once all ranks are there."""
        options, nodes = self.options, []
        job = ["--job", f"rig{os.getpid()}", "--size", options.nodes * options.ranks, "-n", options.ranks]
        load = ["--bytes", options.bytes, "--saves", options.saves, "--remove-between", "--check-each", *options.bench]
        for node in range(options.nodes):
            place = ["--first-rank", node * options.ranks, "--node", f"n{node}"]
            streams = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE if node == 0 else None}
            nodes.append(self.start(self.node_cores(node), ["bench", "--json", *job, *load, *place], **streams))
        while any(len(children(node.pid)) < options.ranks and node.poll() is None for node in nodes):
            time.sleep(0.1)
        self.pids["node"] = [rank for node in nodes for rank in children(node.pid)]
        return nodes[0]

    def watch(self, command: str, output: str, pids: list[int]) -> Process:
        watcher = subprocess.Popen([*command.split(), "-o", self.options.folder / output, "-p", ",".join(map(str, pids))], text=True)
        self.ending.callback(self.stop, watcher)
        return watcher

    def run(self) -> list[Call]:
        """Gives the calls, each with the moment at which it `ended`."""
        self.start_cluster()
        job, watchers = self.start_job(), []
        self.pids = {role: pids for role, pids in self.pids.items() if pids}
        if self.options.perf:
            perf = f"perf record -q -e cpu-clock -F {SAMPLES_A_SECOND} -g -k CLOCK_MONOTONIC"
            watchers.append(self.watch(perf, "perf", [pid for pids in self.pids.values() for pid in pids]))
        if self.options.strace:
            watchers += [self.watch("strace -q -f -c -S calls", f"strace-{role}", pids) for role, pids in self.pids.items()]
        assert job.stdout and job.stderr
        ends = []
        for line in job.stderr:
            if " took " in line:
                ends.append(time.monotonic())
            elif not line.startswith("{"):
                sys.stderr.write(line)
        report = job.stdout.read()
        if job.wait():
            sys.exit("the job has failed")
        for watcher in watchers:
            watcher.send_signal(signal.SIGINT)
            watcher.wait()
        return [call | {"ended": end} for call, end in zip(json.loads(report)["calls"], ends, strict=True)]


def counted(calls: list[Call], kind: str) -> list[Call]:
    these = [call for call in calls if call["kind"] == kind]
    return these[1:] or these


def print_times(calls: list[Call]) -> None:
    for kind in KINDS:
        these = counted(calls, kind)
        costs = [
            f"{role} {statistics.median(call['processor'][role] / call['bytes'] * 1e9 for call in these):.2f}"
            for role in ("ranks", "aggregators", "servers")
        ]
        print(f"{kind:8}{statistics.median(call['seconds'] for call in these):6.2f} s.  s/GB:", *costs)


def samples(record: Path) -> Iterator[tuple[int, float, str]]:
    """The process, the moment and the row of each."""
    script = ["perf", "script", "-i", str(record), "-F", "pid,time,ip,sym"]
    for block in subprocess.run(script, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        head, *stack = block.strip().split("\n")
        if stack:
            is_kernel = stack[0].lstrip().startswith("ffff")
            side, rows, text = ("kernel", KERNEL_ROWS, block) if is_kernel else ("user", USER_ROWS, stack[0])
            row = next(name for name, pattern in rows.items() if re.search(pattern, text))
            pid, moment = head.replace(":", "").split()
            yield int(pid), float(moment), f"{side}: {row}"


def print_profile(record: Path, calls: list[Call], pids: dict[str, list[int]]) -> None:
    role_of = {pid: role for role, these in pids.items() for pid in these}
    timed = {kind: counted(calls, kind) for kind in KINDS}
    counts: Counter[tuple[str, str, str]] = Counter()
    for pid, moment, row in samples(record):
        for kind, these in timed.items():
            # A call's line is printed a little after its end.
            if pid in role_of and any(-0.03 - call["seconds"] <= moment - call["ended"] <= 0 for call in these):
                counts.update([(row, kind, role_of[pid]), ("~all", kind, role_of[pid])])
    gigabytes = {kind: sum(call["bytes"] for call in these) / 1e9 for kind, these in timed.items()}
    columns = [(kind, role) for kind in KINDS for role in pids]
    print(f"{'s/GB':40}", *(f"{kind + ': ' + role:>20}" for kind, role in columns))
    for row in sorted({row for row, _, _ in counts}):
        print(f"{row:40}", *(f"{counts[row, kind, role] / SAMPLES_A_SECOND / gigabytes[kind]:20.3f}" for kind, role in columns))


def print_system_calls(summary: Path, calls: list[Call]) -> None:
    gigabytes = sum(call["bytes"] for call in calls if call["kind"] == "save") / 1e9
    rows = [line.split() for line in summary.read_text().splitlines()[2:-2]][:12]
    print(f"{summary.name}, for each GB saved and read:", ", ".join(f"{int(row[3]) / gigabytes:.0f} {row[-1]}" for row in rows))


def main() -> None:
    options = parse_options()
    options.folder.mkdir()
    with ExitStack() as ending:
        ending.callback(shutil.rmtree, options.folder / "data", ignore_errors=True)
        rig = Rig(options, ending)
        calls = rig.run()
    print_times(calls)
    if options.perf:
        print_profile(options.folder / "perf", calls, rig.pids)
    for summary in sorted(options.folder.glob("strace-*")):
        print_system_calls(summary, calls)


main()
