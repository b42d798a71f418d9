#!/usr/bin/env python3
"""What was busy: takes samples on one machine, or sums up those of all machines for each call. See README.md."""
import argparse
import json
import os
import statistics
import time
from collections import defaultdict
from pathlib import Path

# Places in what process_fields returns.
STATE, USER, SYSTEM, BEGAN = 0, 11, 12, 19
# Counters in clock ticks. `sheaf` is the part of `user` and `system` that Sheaf's processes or `bare` used.
TICKS = ("user", "system", "idle", "iowait", "steal", "sheaf")
# Counters in MB.
FLOWS = ("received", "sent", "read", "written")
# `memory` is the MB that are anonymous or shared, so it leaves out buffers that are mapped from files.
COLUMNS = ("time", *TICKS, *FLOWS, "resent", "memory")
MB = 1_000_000

Sample = dict[str, float]


def process_fields(pid: int) -> list[str]:
    """What /proc/PID/stat has after the name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def traffic() -> tuple[int, int]:
    """Bytes received and sent by the busiest interface. A sum would count a tunnel's twice."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return max(((int(row[1]), int(row[9])) for row in rows if row[0] != "lo"), key=sum)


def named_numbers(path: str) -> dict[str, int]:
    rows = (line.split() for line in Path(path).read_text().splitlines())
    return {row[0].rstrip(":"): int(row[1]) for row in rows}


def take(seconds: float) -> None:
    print(*COLUMNS)
    # Ended processes stay in here, so that the sum never falls.
    ticks: dict[int, int] = {}
    while True:
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            try:
                if Path(f"/proc/{pid}/comm").read_text().startswith(("sheaf", "bare", "etcd")):
                    fields = process_fields(pid)
                    ticks[pid] = int(fields[USER]) + int(fields[SYSTEM])
            except OSError:
                continue
        user, nice, system, idle, iowait, hard, soft, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
        processor = (user + nice, system + hard + soft, idle, iowait, steal, sum(ticks.values()))
        paging = named_numbers("/proc/vmstat")
        flows = (*traffic(), paging["pgpgin"] * 1024, paging["pgpgout"] * 1024)
        names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
        memory = named_numbers("/proc/meminfo")
        held = (memory["AnonPages"] + memory["Shmem"]) * 1024 // MB
        resent = values[names.index("RetransSegs")]
        print(f"{time.time():.1f}", *processor, *(flow // MB for flow in flows), resent, held, flush=True)
        time.sleep(seconds)


def read_samples(machine: Path) -> list[Sample]:
    rows = (line.split() for line in (machine / "samples.log").read_text().splitlines())
    return [dict(zip(COLUMNS, map(float, row), strict=True)) for row in rows if len(row) == len(COLUMNS) and row[0] != "time"]


def use_between(samples: list[Sample], start: float, end: float) -> Sample | None:
    """Percentages of the processors' time, MB/s, segments sent again, and peak MB."""
    # None from outside, since that may be of the benchmark's own work, or from after a power cut.
    during = [sample for sample in samples if start <= sample["time"] <= end]
    if len(during) < 2:
        return None
    grown = {name: during[-1][name] - during[0][name] for name in COLUMNS}
    all_ticks = sum(grown[name] for name in TICKS if name != "sheaf")
    use = {name: 100 * grown[name] / all_ticks for name in TICKS}
    use |= {name: grown[name] / grown["time"] for name in FLOWS}
    return use | {"resent": grown["resent"], "memory": max(sample["memory"] for sample in during)}


def role_of(machine: Path) -> str:
    return next((role for role in ("catalog", "server", "aggregator") if (machine / f"{role}.log").exists()), "node")


def print_use(roles: dict[str, list[list[Sample]]], start: float, end: float, prefix: str = "") -> None:
    for role, machines in sorted(roles.items()):
        uses = [use for samples in machines if (use := use_between(samples, start, end))]
        if uses:
            columns = ([use[name] for use in uses] for name in COLUMNS[1:])
            cells = (f"{statistics.median(column):.0f} ({min(column):.0f}-{max(column):.0f})" for column in columns)
            print(prefix + role, *cells, sep="\t")


def summarise(machines: list[Path], step: int | None) -> None:
    roles = defaultdict(list)
    events = []
    for machine in machines:
        roles[role_of(machine)].append(read_samples(machine))
        if (machine / "events.jsonl").exists():
            events += [json.loads(line) for line in (machine / "events.jsonl").read_text().splitlines()]
    # Each sender of `bare` has an event of its own.
    calls = defaultdict(list)
    for event in events:
        if "call" in event:
            calls[event["start"], event["label"], event["call"]].append(event)
        elif event.get("status"):
            print(f"{event['label']}: a machine FAILED with status {event['status']}")
    print("median (least-most)", *COLUMNS[1:], sep="\t")
    for (start, label, call), parts in sorted(calls.items()):
        times = [part["seconds"] for part in parts]
        end = start + max(times)
        print(f"\n{label}, {call}: {max(times):.1f} s")
        if call == "bare":
            late = sum(part["late"] for part in parts)
            print(f"{len(parts)} senders, of which {late} began late. Their median is {statistics.median(times):.1f} s")
        for event in events:
            if "fault" in event and start <= event["time"] <= end:
                print(f"{event['fault']} after {event['time'] - start:.1f} s")
        print_use(roles, start, end)
        for second in range(0, round(end - start), step) if step else ():
            print_use(roles, start + second, start + second + (step or 0), prefix=f"  {second} s: ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(dest="verb", required=True)
    verbs.add_parser("take").add_argument("seconds", type=float, help="between samples")
    verb = verbs.add_parser("summarise")
    verb.add_argument("machines", nargs="+", type=Path, help="copies of each machine's --out")
    verb.add_argument("--step", type=int, help="also for each stretch of this many seconds")
    options = parser.parse_args()
    if options.verb == "take":
        take(options.seconds)
    else:
        summarise(options.machines, options.step)


if __name__ == "__main__":
    main()
