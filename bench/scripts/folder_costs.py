#!/usr/bin/env python3
"""Measures what a folder costs beside the bytes, for several builds of Sheaf in turn.

    bench/scripts/folder_costs.py old/sheaf new/sheaf --dir /scratch
    CEPH_OSD_GIB=4 scripts/with-file-system cephfs bench/scripts/folder_costs.py old/sheaf new/sheaf

Each line has a case, a format, and times in milliseconds. Every byte is checked. The cases are:

    full      large saves, and a restart by a new job from cold caches
    update    saves of 2% of a large file
    small     saves of 1 MiB, and the whole of a job that makes just one
    jobs      200 jobs that save different files: in one folder, and each in its own
    inherit   small saves over a checkpoint of hundreds of files
    calls     the system calls in the folder of a job that saves once from 512 nodes. It needs
              strace, and libsheaf.so beside the command
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from compare import HERE
from compare_folder import Mounts

JOBS = 200
NODES = 512
TRACED = "%file,%fstat,%fstatfs,getdents64,fsync,fdatasync,ftruncate"


class Bench:
    """One build, saving in one format."""

    def __init__(self, program, format, mounts):
        self.program = program
        self.format = format
        self.mounts = mounts
        # One shared file is slow on a distributed file system.
        self.large = "--bytes=256MiB" if mounts.own and format == "flat" else "--bytes=1GiB"

    def output(self, command):
        settings = {**os.environ, "SHEAF_FORMAT": self.format, "SHEAF_INTERFACE": "lo"}
        done = subprocess.run(command, env=settings, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr[-300:])
        return done.stdout

    def run(self, folders, *options):
        """The calls of one job."""
        where = [f"--store={folders[0]}", f"--mounts={','.join(map(str, folders))}"]
        command = [self.program, "bench", "--json", "--same-grid", *where, *options]
        return json.loads(self.output(command))["calls"]

    def cold_restart(self, folders, *options):
        self.mounts.empty_caches(folders[0])
        return summary("restart", times(self.run(folders, "--read-only", *options), "restart"))


def times(calls, kind="save"):
    return [call["seconds"] * 1000 for call in calls if call["kind"] == kind]


def summary(name, times):
    """The median, and the worst if there are several."""
    worst = f"/{max(times):.0f}" if len(times) > 1 else ""
    return f"{name} {statistics.median(times):.1f}{worst}"


def full(bench):
    with bench.mounts.fresh_folder() as folders:
        load = ["--ranks=16", bench.large]
        saves = times(bench.run(folders, *load, "--saves=5"))
        return [summary("saves", saves), *(bench.cold_restart(folders, *load) for _ in range(3))]


def update(bench):
    with bench.mounts.fresh_folder() as folders:
        # A flat file is written whole each time.
        count = 6 if bench.format == "flat" else 16
        calls = bench.run(folders, "--ranks=16", bench.large, "--update=2", f"--saves={count}")
        return [summary("saves", times(calls)[1:])]


def small(bench):
    load = ["--ranks=16", "--bytes=1MiB"]
    with bench.mounts.fresh_folder() as folders:
        saves = times(bench.run(folders, *load, "--saves=30"))
        restart = bench.cold_restart(folders, *load)
        began = time.monotonic()
        bench.run(folders, *load, "--saves=1", "--file=other")
        job = (time.monotonic() - began) * 1000
        return [summary("first", saves[:1]), summary("saves", saves[1:]), restart, summary("job", [job])]


def jobs(bench):
    def crowd(folders, is_shared):
        def job(number):
            folder = folders[number % len(folders)] / ("" if is_shared else str(number))
            folder.mkdir(exist_ok=True)
            load = ["--ranks=1", "--bytes=1MiB", "--saves=4", f"--file=f{number}"]
            return times(bench.run([folder], *load))

        with ThreadPoolExecutor(JOBS) as pool:
            return [each for saves in pool.map(job, range(JOBS)) for each in saves]

    found = []
    for name, is_shared in [("together", True), ("apart", False)]:
        with bench.mounts.fresh_folder() as folders:
            found.append(summary(name, crowd(folders, is_shared)))
    return found


def inherit(bench):
    with bench.mounts.fresh_folder() as folders:
        load = ["--ranks=128", "--nodes=128", "--bytes=8GiB", "--update=0.01", "--within=1"]
        saves = times(bench.run(folders, *load, "--saves=5"))
        files = {path.stat().st_ino for path in folders[0].rglob("*") if path.is_file()}
        return [f"files {len(files)}", summary("full", saves[:1]), summary("saves", saves[1:])]


def calls(bench):
    build = Path(bench.program).resolve().parent

    # One strace for all nodes would be too slow for them to join.
    def traced_node(program, folder, checkpoint, node):
        with tempfile.NamedTemporaryFile("r") as log:
            strace = ["strace", "-fy", "--seccomp-bpf", f"--trace={TRACED}", f"--output={log.name}"]
            settings = [f"SHEAF_STORE={folder}", "SHEAF_JOB=state", f"SHEAF_SIZE={NODES}",
                        f"SHEAF_RANK={node}", f"SHEAF_NODE=n{node}"]
            bench.output(["env", *settings, *strace, program, "0", str(checkpoint)])
            # How often a node looks for the others only shows how late they are.
            ours = [line for line in log if str(folder) in line and ".sheaf/jobs" not in line]
            return Counter(map(kind_of, ours))

    with (bench.mounts.fresh_folder() as folders, tempfile.TemporaryDirectory() as scratch,
          ThreadPoolExecutor(NODES) as pool):
        program = f"{scratch}/crowd"
        bench.output(["cc", HERE / "crowd.c", f"-I{HERE.parents[1]}/include", f"-L{build}",
                      f"-Wl,-rpath,{build}", "-lsheaf", "-o", program])
        # The third job is the first that frees an old checkpoint.
        for checkpoint in [1, 2, 3]:
            counts = pool.map(partial(traced_node, program, folders[0], checkpoint), range(NODES))
            total = sum(counts, Counter())
    return [f"{kind} {number}" for kind, number in total.most_common() if kind]


def kind_of(line):
    """What a line of strace's does. The second half of a call that was interrupted does nothing."""
    call = re.match(r"\d+ +(\w+)\(", line)
    if call and call[1].startswith("open"):
        return "create" if "O_CREAT" in line else "lookup" if "O_PATH" in line else "open"
    return call and call[1]


CASES = {case.__name__: case for case in [full, update, small, jobs, inherit, calls]}


def main():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("programs", nargs="+", help="builds of the command `sheaf`")
    add("--dir", type=Path, help="a folder on the local disk to measure")
    add("--cases", default="full,update,small", help="default: %(default)s")
    add("--formats", default="segments,flat", help="default: %(default)s")
    add("--rounds", type=int, default=3, help="default: %(default)s")
    args = parser.parse_args()
    if not (args.dir or "SHEAF_FS_DIR" in os.environ):
        parser.error("name a folder, or run this under scripts/with-file-system")
    mounts = Mounts(args.dir and args.dir.resolve())
    for case in args.cases.split(",") * args.rounds:
        for format in args.formats.split(","):
            for program in args.programs:
                try:
                    figures = CASES[case](Bench(program, format, mounts))
                except RuntimeError as error:
                    figures = [f"FAILED: {error}"]
                print(case, format, program + ":", ", ".join(figures), flush=True)


if __name__ == "__main__":
    main()
