#!/usr/bin/env python3
"""Runs ROMIO, OMPIO, both of Sheaf's formats and a file for each node in turn, on one file system.

    bench/scripts/compare_folder.py /scratch > local.jsonl
    CEPH_OSD_GIB=4 scripts/with-file-system cephfs bench/scripts/compare_folder.py > ceph.jsonl
    bench/scripts/compare_folder.py --table ceph.jsonl

There are four nodes, which in the second form each have a client of their own. Tuning and rounds are
as in compare.py. After each series the caches are emptied, and a new job reads back what each rank
saved. Every byte is checked. A run of Sheaf fails if it exceeds a limit on memory.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
from collections import defaultdict, deque
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from compare import HERE, MIB, Load, TooSlow, build_replay, measure, replay, saved_settings, tune

PATTERNS = "cirrus,cirrus-shuffled,records,skewed,holes,mixed"
NODES = 4


class Mounts:
    """The file system, as each node sees it."""

    def __init__(self, local_dir):
        self.own = None if local_dir else os.environ["SHEAF_FS_DIR"]
        self.roots = [local_dir or Path(self.own, f"n{node}") for node in range(NODES)]

    @contextmanager
    def fresh_folder(self):
        name = Path(tempfile.mkdtemp(dir=self.roots[0])).name
        try:
            yield [root / name for root in self.roots]
        finally:
            # ceph-fuse can hide a name from the client that has replaced a flat file.
            shutil.rmtree(self.roots[0] / name, ignore_errors=bool(self.own))

    def empty_caches(self, folder):
        """Those of the nodes. A distributed file system's servers keep theirs."""
        if self.own:
            remount = [os.environ["SHEAF_FS_SCRIPT"], "remount", self.own]
            with ThreadPoolExecutor() as pool:
                list(pool.map(subprocess.check_call, [[*remount, str(n)] for n in range(NODES)]))
            return
        for path in filter(Path.is_file, folder.rglob("*")):
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def mpi(load, saves, mounts, library, in_turn=False, **options):
    """With `in_turn`, ranks are dealt to the nodes, so that ROMIO's first four are on four nodes."""
    with mounts.fresh_folder() as folders:
        paths = [folder / "image" for folder in folders] * (load.ranks // NODES if in_turn else 1)
        result = replay(load, saves, library, "keep", paths, **options)
        mounts.empty_caches(folders[0])
        try:
            [result["restart"]] = replay(load, saves, library, "restart", paths, **options)["seconds"]
        except TooSlow:
            result["restart_more_than"] = load.limit
        return result


def sheaf(load, saves, mounts, program, format, method="two-phase"):
    with mounts.fresh_folder() as folders:
        bench = ["env", f"SHEAF_FORMAT={format}", "SHEAF_KEEP=1", program, "bench", "--json",
                 f"--store={folders[0]}", f"--mounts={','.join(map(str, folders))}",
                 "--same-grid", *load.options()]
        series = json.loads(load.run(*bench, f"--method={method}", f"--saves={saves}"))
        calls = [call for call in series["calls"] if call["kind"] == "save"]
        result = {"bytes": calls[0]["bytes"], "seconds": [call["seconds"] for call in calls]}
        if method == "plain":
            return result
        mounts.empty_caches(folders[0])
        later = json.loads(load.run(*bench, "--read-only"))
        return {**result, "phases": [call["phases"] for call in calls],
                "restart": later["calls"][0]["seconds"],
                "memory": max(each["memory"]["node"]["peak"] for each in [series, later])}


def fio(load, saves, mounts, direct, depth):
    """A file for each node, written by another program than Sheaf."""
    seconds = []
    for _ in range(saves):
        with mounts.fresh_folder() as folders:
            jobs = [word for node, folder in enumerate(folders)
                    for word in [f"--name=n{node}", f"--directory={folder}"]]
            output = load.run(
                "env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
                "fio", "--rw=write", "--bs=4M", f"--direct={direct}", "--ioengine=libaio",
                f"--iodepth={depth}", "--end_fsync=1", "--fallocate=none", "--group_reporting",
                f"--size={load.bytes // NODES}", "--output-format=json", *jobs)
            seconds.append(load.bytes / json.loads(output)["jobs"][0]["write"]["bw_bytes"])
    return {"bytes": load.bytes, "seconds": seconds}


def systems(mounts, programs):
    """For each system, the function that runs it and the settings to try."""
    libraries = [{"library": "openmpi", "mca": {"io": "romio321"}}, {"library": "mpich"}]
    romio = [{**library, "in_turn": count == NODES,
              "hints": {"romio_cb_write": "enable", "romio_cb_read": "enable",
                        "cb_config_list": "*:*", "cb_nodes": count, "cb_buffer_size": size * MIB}}
             for library in libraries for count, size in [(NODES, 16), (16, 4)]]
    ompio = [{"library": "openmpi", "mca": {"io": "ompio", "fcoll": fcoll,
              "io_ompio_num_aggregators": count, "io_ompio_bytes_per_agg": size * MIB}}
             for fcoll, count, size in [("two_phase", 16, 8), ("vulcan", NODES, 32), ("vulcan", 16, 8)]]
    found = {"fio": (fio, [{"direct": 0, "depth": 1}, {"direct": 1, "depth": 8}]),
             "plain": (partial(sheaf, program=programs[""]), [{"format": "segments", "method": "plain"}]),
             "ROMIO": (mpi, romio), "OMPIO": (mpi, ompio)}
    for name, program in programs.items():
        for format in ["segments", "flat"]:
            found[f"{format} {name}".strip()] = (partial(sheaf, program=program), [{"format": format}])
    return {name: (partial(run, mounts=mounts), settings) for name, (run, settings) in found.items()}


def compare(contenders, args, scratch):
    settings = saved_settings(args.settings)
    for round_number in map(int, args.rounds.split(",")):
        for name in args.patterns.split(","):
            load = Load(name, args.ranks, args.mib * MIB, scratch, args.limit, args.timeout)
            load.run(args.sheaf, "bench", f"--emit={scratch / 'workload'}", *load.options())
            order = deque(contenders)
            order.rotate(2 * round_number)
            for system in order:
                # fio does the same whatever the pattern, so it is tuned once.
                key = (None if system == "fio" else name, load.ranks, system)
                if key not in settings:
                    settings[key] = tune(load, system, *contenders[system])
                measure(load, system, contenders[system][0], settings[key], args.saves, round_number)
            shutil.rmtree(scratch / "workload")


def rates(runs, times):
    """MB/s as the median, and the range. A run that failed or was given up counts as zero."""
    found = [run.get("bytes", 0) / time / 1e6 for run in runs for time in times(run)]
    return f"{statistics.median(found):.0f} ({min(found):.0f}-{max(found):.0f})"


def print_tables(path):
    by_load, never = defaultdict(lambda: defaultdict(list)), float("inf")
    for run in map(json.loads, path.read_text().splitlines()):
        if run["round"]:
            by_load[run["load"]][run["system"]].append(run)
    names = sorted({name for runs in by_load.values() for name in runs})
    readers = [name for name in names if name not in ["fio", "plain"]]
    for title, columns, times in [("saves", names, lambda run: run.get("seconds", [never])),
                                  ("restarts", readers, lambda run: [run.get("restart", never)])]:
        print(f"| {title}, MB/s |", " | ".join(columns), "|\n|" + " --- |" * (len(columns) + 1))
        for load, runs in by_load.items():
            print(f"| {load} |", " | ".join(rates(runs[name], times) for name in columns), "|")
        print()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path, nargs="?", help="a folder on the local disk to measure")
    add("--table", type=Path, metavar="RESULTS", help="only print tables of these")
    add("--sheaf", default=HERE.parents[1] / "target/release/sheaf", help="the program")
    add("--also", action="append", default=[], metavar="NAME=PROGRAM", help="another version")
    add("--systems", help="only these, such as flat,ROMIO")
    add("--settings", type=Path, metavar="RESULTS", help="use these again instead of tuning")
    add("--patterns", default=PATTERNS, help="default: %(default)s")
    add("--ranks", type=int, default=16, help="default: %(default)s")
    add("--mib", type=int, default=1024, help="in a checkpoint; default: %(default)s")
    add("--rounds", default="1,2,3", help="their numbers; default: %(default)s")
    add("--saves", type=int, default=2, help="in a round")
    add("--limit", type=int, default=20, help="seconds for one save or restart by a peer")
    add("--timeout", type=float, default=120, help="seconds for one run")
    args = parser.parse_args()
    if not (args.dir or args.table or "SHEAF_FS_DIR" in os.environ):
        parser.error("name a folder, or run this under scripts/with-file-system")
    return args


def main():
    args = parse_arguments()
    if args.table:
        return print_tables(args.table)
    programs = {"": args.sheaf, **dict(also.split("=", 1) for also in args.also)}
    contenders = systems(Mounts(args.dir and args.dir.resolve()), programs)
    if args.systems:
        contenders = {name: contenders[name] for name in args.systems.split(",")}
    with tempfile.TemporaryDirectory() as scratch:
        build_replay(scratch)
        compare(contenders, args, Path(scratch))


if __name__ == "__main__":
    main()
