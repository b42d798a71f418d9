#!/usr/bin/env python3
"""Runs the bare disk, ROMIO, OMPIO and Sheaf in turn on one machine, and prints lines of JSON.

Each peer first tries all its settings once on each load, and keeps the fastest, unless --settings
names earlier results to take it from. Then come the rounds. In each, every system saves a series of
every load. A disk's speed drifts, so the rounds of one load are far apart, their order of systems
rotates, and the bare disk is measured just before every series. A peer's save that reaches --limit
is given up, and recorded as taking `more_than` that. A run that fails is recorded as an `error`.

Needs Debian's fio, mpich, libmpich-dev, openmpi-bin and libopenmpi-dev.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import deque
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

HERE = Path(__file__).resolve().parent
PATTERNS = "cirrus,cirrus-shuffled,records,holes,skewed,mixed,tiny,tiny8"
# Ten servers make groups of eight stripes and their parity.
CLUSTER = ["--servers=10", "--nodes=8", "--model=none"]
STORED_FOR_EACH_BYTE = 9 / 8
MIB = 1 << 20


class TooSlow(Exception):
    """One save, by itself, lasted as long as it may."""


@dataclass
class Load:
    name: str
    ranks: int
    bytes: int
    scratch: Path
    limit: int
    timeout: float

    def options(self):
        pattern, _, placement = self.name.partition("-")
        return [f"--pattern={pattern}", f"--placement={placement or 'ordered'}",
                f"--ranks={self.ranks}", f"--bytes={self.bytes}"]

    def crowded(self):
        return self.ranks > len(os.sched_getaffinity(0))

    def run(self, *command):
        """The output of a command. One that takes too long is asked to end, so that it clears up."""
        environment = {key: value for key, value in os.environ.items()
                       if key not in ["SHEAF_CLUSTER", "SHEAF_STORE"]}
        with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, env=environment,
                              stderr=subprocess.PIPE, stdin=subprocess.DEVNULL, text=True) as child:
            try:
                output, errors = child.communicate(timeout=self.timeout)
            except subprocess.TimeoutExpired:
                child.terminate()
                child.communicate()
                raise RuntimeError(f"took more than {self.timeout:.0f} s") from None
        if "too slow" in output:
            raise TooSlow
        if child.returncode:
            raise RuntimeError(errors[-1000:])
        return output


def disk(load, saves, jobs, depth, fallocate):
    """The time that the disk needs for as many bytes as Sheaf stores, parity included."""
    each, seconds = max(1, round(load.bytes * STORED_FOR_EACH_BYTE / jobs / MIB)) * MIB, []
    for _ in range(saves):
        output = load.run(
            # Huge pages, which Sheaf's servers have too, make direct I/O much faster.
            "env", "GLIBC_TUNABLES=glibc.malloc.hugetlb=1",
            "fio", "--name=disk", f"--directory={load.scratch}", "--rw=write", "--bs=1M",
            "--direct=1", "--ioengine=libaio", "--end_fsync=1", "--unlink=1", f"--size={each}",
            f"--numjobs={jobs}", f"--iodepth={depth}", f"--fallocate={fallocate}",
            "--group_reporting", "--output-format=json")
        rate = json.loads(output)["jobs"][0]["write"]["bw_bytes"]
        seconds.append(load.bytes * STORED_FOR_EACH_BYTE / rate)
    return {"bytes": load.bytes, "seconds": seconds}


def replay(load, saves, library, mode, paths, mca=None, hints=None):
    command = [f"mpiexec.{library}", "-n", load.ranks]
    if library == "openmpi":
        command += ["--oversubscribe"] + ["--allow-run-as-root"] * (os.geteuid() == 0)
        for name, value in {"mpi_yield_when_idle": int(load.crowded()), **mca}.items():
            command += ["--mca", name, value]
    command += [load.scratch / library, load.scratch / "workload", ",".join(map(str, paths)), saves]
    command += [load.limit, mode] + [f"{name}={value}" for name, value in (hints or {}).items()]
    return json.loads(load.run(*command).splitlines()[-1])


def mpi(load, saves, library, mode="new", **options):
    try:
        return replay(load, saves, library, mode, [load.scratch / "image"], **options)
    finally:
        (load.scratch / "image").unlink(missing_ok=True)


def sheaf(load, saves, program, method, aggregators=8):
    series = json.loads(load.run(program, "bench", "--json", f"--method={method}", *CLUSTER,
                                 f"--aggregators={aggregators}", f"--saves={saves}",
                                 f"--dir={load.scratch}", *load.options()))
    calls = [call for call in series["calls"] if call["kind"] == "save"]
    return {"bytes": calls[0]["bytes"], "seconds": [call["seconds"] for call in calls],
            "phases": [call["phases"] for call in calls],
            "restart": series["calls"][-1]["seconds"]}


def romio_settings(mode):
    """ROMIO as both libraries have it, since MPICH crawls with more ranks than processors.

    Its default, a single aggregator on a machine, is not worth a trial.
    """
    hints = [{"romio_cb_write": "enable", "cb_config_list": "*:*", "cb_nodes": nodes,
              "cb_buffer_size": size * MIB} for nodes, size in [(32, 16), (8, 16), (32, 4)]]
    hints += [{"romio_cb_write": "disable", "romio_ds_write": "disable"}]
    libraries = [{"library": "openmpi", "mca": {"io": "romio321"}}, {"library": "mpich"}]
    return [{**library, "mode": mode, "hints": each} for library in libraries for each in hints]


def ompio_settings():
    tuned = [{"fcoll": fcoll, "io_ompio_num_aggregators": count, "io_ompio_bytes_per_agg": size * MIB}
             for fcoll, count, size in [("vulcan", 32, 8), ("vulcan", 8, 32), ("two_phase", 32, 8)]]
    return [{"library": "openmpi", "mca": {"io": "ompio", **mca}}
            for mca in tuned + [{"fcoll": "individual"}, {}]]


def hopeless(load, setting):
    """MPICH spinning on a crowded machine, or a system call for every few bytes."""
    independent = (setting.get("hints", {}).get("romio_cb_write") == "disable"
                   or setting.get("mca", {}).get("fcoll") == "individual")
    return (setting.get("library") == "mpich" and load.crowded()
            or independent and load.name.startswith("tiny"))


def systems(programs):
    """For each system, the function that runs it and the settings to try."""
    disks = [{"jobs": jobs, "depth": depth, "fallocate": fallocate}
             for jobs, depth in [(1, 32), (1, 256), (10, 8)] for fallocate in ["none", "native"]]
    found = {"disk": (disk, disks), "ROMIO": (mpi, romio_settings("new")),
             "OMPIO": (mpi, ompio_settings()), "ROMIO-overwrite": (mpi, romio_settings("overwrite"))}
    for name, program in programs.items():
        found[name] = (partial(sheaf, program=program), [{"method": "two-phase"}])
    found["Sheaf-in-job"] = (partial(sheaf, program=programs["Sheaf"], aggregators=0),
                             [{"method": "two-phase"}])
    found["plain"] = (partial(sheaf, program=programs["Sheaf"]), [{"method": "plain"}])
    return found


def measure(load, system, function, setting, saves, round_number, **more):
    """Prints one line, and returns the median time. Round zero is tuning."""
    line = {"load": load.name, "ranks": load.ranks, "system": system, "round": round_number,
            "setting": setting, **more}
    os.sync()
    started = time.monotonic()
    try:
        line.update(function(load, saves, **setting))
    except TooSlow:
        line.update(bytes=load.bytes, more_than=load.limit)
    except RuntimeError as error:
        line["error"] = str(error)
    line["elapsed"] = round(time.monotonic() - started, 1)
    median = statistics.median(line.get("seconds", [float("inf")]))
    print(json.dumps(line), flush=True)
    print(f"{load.name} {load.ranks} round {round_number} {system}: {median:.3f} s",
          line.get("error", ""), file=sys.stderr)
    return median


def tune(load, system, function, settings):
    """The fastest setting. A trial is cut short once it is far behind the best so far."""
    settings = [setting for setting in settings if not hopeless(load, setting)]
    best, shortest = settings[0], float("inf")
    for setting in settings if len(settings) > 1 else []:
        started = time.monotonic()
        seconds = measure(load, system, function, setting, saves=1, round_number=0)
        if seconds < shortest:
            best, shortest = setting, seconds
            load = replace(load, timeout=min(load.timeout, 1.5 * (time.monotonic() - started) + 1))
    return best


def saved_settings(path):
    """What each system ran with in earlier results, by load, ranks and system."""
    runs = map(json.loads, path.read_text().splitlines()) if path else []
    return {(run["load"], run["ranks"], run["system"]): run["setting"]
            for run in runs if run.get("round") != 0}


def take_turns(load, contenders, settings, saves, round_number):
    """One round of one load. Whatever `settings` lacks is tuned first, and added to it."""
    for system, contender in contenders.items():
        if (load.name, load.ranks, system) not in settings:
            settings[load.name, load.ranks, system] = tune(load, system, *contender)

    def run(system, saves, **more):
        setting = settings[load.name, load.ranks, system]
        measure(load, system, contenders[system][0], setting, saves, round_number, **more)

    order = deque(system for system in contenders if system != "disk")
    order.rotate(2 * round_number)
    for system in order:
        run("disk", 1, before=system)
        run(system, saves)


def loads(args, scratch):
    for ranks in map(int, args.ranks.split(",")):
        for name in args.patterns.split(","):
            size = args.mib * MIB // (16 if name.startswith("tiny") else 1)
            yield Load(name, ranks, size, scratch, args.limit, args.timeout)


def compare(contenders, args, scratch):
    settings = saved_settings(args.settings)
    for round_number in map(int, args.rounds.split(",")):
        for load in loads(args, scratch):
            load.run(args.sheaf, "bench", f"--emit={scratch / 'workload'}", *load.options())
            take_turns(load, contenders, settings, args.saves, round_number)
            shutil.rmtree(scratch / "workload")


def build_replay(scratch):
    for library in ["mpich", "openmpi"]:
        subprocess.run([f"mpicc.{library}", "-O2", HERE / "mpiio_replay.c", "-o",
                        Path(scratch, library)], check=True)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("dir", type=Path, help="a folder on the disk to measure")
    add("--sheaf", default=HERE.parents[1] / "target/release/sheaf", help="the program")
    add("--also", action="append", default=[], metavar="NAME=PROGRAM", help="another version")
    add("--systems", help="only these and the disk, such as Sheaf,ROMIO")
    add("--settings", type=Path, metavar="RESULTS", help="use these again instead of tuning")
    add("--patterns", default=PATTERNS, help="default: %(default)s")
    add("--ranks", default="32,256", help="default: %(default)s")
    add("--mib", type=int, default=2048, help="in a checkpoint, or 16 times less if pieces are tiny")
    add("--rounds", default="1,2,3", help="their numbers; default: %(default)s")
    add("--saves", type=int, default=3, help="in a round")
    add("--limit", type=int, default=20, help="seconds for one save by a peer")
    add("--timeout", type=float, default=120, help="seconds for one run")
    return parser.parse_args()


def main():
    args = parse_arguments()
    contenders = systems({"Sheaf": args.sheaf, **dict(also.split("=", 1) for also in args.also)})
    if args.systems:
        contenders = {name: contenders[name] for name in ["disk", *args.systems.split(",")]}
    with tempfile.TemporaryDirectory(dir=args.dir.resolve()) as scratch:
        build_replay(scratch)
        compare(contenders, args, Path(scratch))


if __name__ == "__main__":
    main()
