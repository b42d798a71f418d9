#!/usr/bin/env python3
"""Put a whole job of thousands of ranks on one machine, and count what that takes.

    bench/scripts/crowd.py target/release /scratch [few] [many] [idle] [limit]

The machine should run nothing else: threads and memory are the whole system's, less what it had
before. It needs 25,000 process ids and 64 GiB.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BUILD, SCRATCH = (Path(argument).resolve() for argument in sys.argv[1:3])
SHEAF, HERE = BUILD / "sheaf", Path(__file__).parent
REST = 10


def threads_and_memory():
    threads = int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])
    available = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    return threads, -available / 2**20


@contextlib.contextmanager
def counting():
    """Prints the most threads and memory that were in use meanwhile."""
    samples, over = [], threading.Event()

    def sample():
        while not over.wait(0.1):
            samples.append(threads_and_memory())

    threading.Thread(target=sample, daemon=True).start()
    yield
    over.set()
    threads, memory = (max(figures) - before for figures, before in zip(zip(*samples), BEFORE))
    print(f"  peak {threads} threads, {memory:.1f} GiB")


@contextlib.contextmanager
def cluster(servers):
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        shape = ["--servers", str(servers), "--aggregators", "256"]
        subprocess.run([SHEAF, "up", folder, *shape], check=True, stdout=subprocess.DEVNULL)
        try:
            yield folder
        finally:
            subprocess.run([SHEAF, "down", folder], check=True, stdout=subprocess.DEVNULL)


def survey(program):
    """The processor seconds of all the processes of a program, and the most descriptors of any."""
    nanoseconds, descriptors = 0, 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().strip() == program:
                threads = process.glob("task/*/schedstat")
                nanoseconds += sum(int(thread.read_text().split()[0]) for thread in threads)
                descriptors = max(descriptors, len(os.listdir(process / "fd")))
    return nanoseconds / 1e9, descriptors


def bench(folder, ranks, nodes, size):
    shape = ["--ranks", str(ranks), "--nodes", str(nodes), "--bytes", size, "--saves", "3"]
    with counting():
        run = subprocess.run([SHEAF, "bench", "--json", "--cluster", folder, *shape], capture_output=True)
        if run.returncode != 0:
            sys.exit(run.stderr[-400:])
        series = json.loads(run.stdout)
        print(f"{ranks} ranks, {nodes} nodes, {size}: joined in {series['join_seconds']:.1f} s")
        for call in series["calls"]:
            phases = (f"{phase['secs'] + phase['nanos'] / 1e9:.1f}" for phase in call["report"]["phases"].values())
            print(f"  {call['seconds']:.2f} ({'+'.join(phases)}, revoked {call['report']['revoked']})", end="")


def crowd(folder, program, ranks, rest=0, descriptors="hard"):
    script = f"ulimit -n {descriptors}; exec {program} {rest}"
    command = [SHEAF, "run", "--cluster", folder, "-n", str(ranks), "--nodes", "512", "--", "bash", "-c", script]
    print(f"{ranks} ranks in C, ulimit -n {descriptors}:", end="")
    with tempfile.TemporaryFile() as log, counting():
        started, job = time.monotonic(), subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        for line in job.stdout:
            print(f" {line.strip()[:150]} at {time.monotonic() - started:.1f} s;", end="")
            if rest and line.startswith("save"):
                time.sleep(1)
                (before, most), _, (after, _) = survey("crowd"), time.sleep(rest / 3), survey("crowd")
                print(f" idle ranks used {after - before:.3f} s; descriptors: rank {most},", end="")
                print(f" role {survey('sheaf')[1]};", end="")
        job.wait()
        log.seek(0)
        print(f" {log.read().count(b'ulimit -n')} lines name the limit", end="")


CASES = {
    "few": (32, lambda folder, _: bench(folder, 1024, 64, "8GB")),
    "many": (32, lambda folder, _: bench(folder, 8192, 512, "8GB")),
    "idle": (32, lambda folder, program: crowd(folder, program, 8192, rest=REST)),
    "limit": (256, lambda folder, program: crowd(folder, program, 1024, descriptors=1024)),
}
BEFORE = threads_and_memory()
with tempfile.TemporaryDirectory(dir=SCRATCH) as tools:
    program = f"{tools}/crowd"
    link = [f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lsheaf"]
    subprocess.run(["cc", HERE / "crowd.c", f"-I{HERE}/../../include", "-o", program, *link], check=True)
    for case in sys.argv[3:] or CASES:
        servers, run = CASES[case]
        with cluster(servers) as folder:
            run(folder, program)
