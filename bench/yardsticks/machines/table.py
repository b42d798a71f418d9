#!/usr/bin/env python3
"""Prints where the time went in each line, from the records of all machines. See README.md."""
import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from statistics import mean, median

import record
from counters import LEAST_MB, LINK, Machine
from samples import FLOWS, PARTS

ROLES = ("node", "aggregator", "server", "catalog")
# A processor or a disk that is busy for this share of the time is what its machine waits for.
SATURATED = 80
# A machine differs from the median one if a figure of its is this many times as large.
NOTABLY = 1.1
LAST_SHOWN = 3


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(share * len(ordered)) - 1, 0)]


def show(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    if lines := [" | ".join(map(str, row)) for row in rows]:
        print("", *(f"| {line} |" for line in (" | ".join(head), " | ".join("---" for _ in head), *lines)), sep="\n")


class Call:
    def __init__(self, machines: list[Machine]) -> None:
        self.machines = machines
        first = machines[0].fields
        self.label, self.verb, self.gigabytes = first["label"], first["verb"], first["gigabytes"]
        self.roles = {role: found for role in ROLES if (found := [machine for machine in machines if machine.role == role])}
        self.report = next((machine.fields["report"] for machine in machines if machine.fields.get("report")), "")
        self.timing = json.loads(self.report)["calls"][0] if self.report else {}
        self.failed = [machine for machine in machines if machine.fields["status"]]
        self.returns = {machine: span["returned"] for machine in machines if (span := machine.fields["span"])}
        entries = [machine.fields["span"]["entered"] for machine in self.returns]
        for machine in machines:
            if bare := machine.fields.get("bare"):
                entries.append(machine.fields["start"])
                self.returns[machine] = machine.fields["start"] + bare["seconds"]
        # A call that has failed has no times of its own, so the whole line is shown.
        self.start: float = max(entries, default=median(self.all("met")))
        self.end: float = max(self.returns.values(), default=median(self.all("ended")))
        plan, transfer, _ = self.timing.get("phases") or (0, math.inf, 0)
        self.transfer_end = min(self.start + plan + transfer + 0.5, self.end)
        moved = {machine: machine.finished(self.start, self.transfer_end, *LINK) for machine in machines if machine.role != "catalog"}
        self.moved = {machine: time for machine, time in moved.items() if time}

    def all(self, name: str) -> list[float]:
        return [machine.fields[name] for machine in self.machines if name in machine.fields]

    def finishes(self, role: str) -> list[float]:
        return [self.moved[machine] for machine in self.roles[role] if machine in self.moved]

    def limits_among(self, calls: "list[Call]") -> "list[Call]":
        """`bare` fills its fastest server's disk first, so it may have had to be smaller."""
        near = [call for call in calls if call.verb == "bare" and not call.failed and 0.5 < call.gigabytes / self.gigabytes <= 1]
        return [call for call in near if call.gigabytes == self.gigabytes] or near

    def print_head(self, limits: "list[Call]") -> None:
        seconds, counts = self.end - self.start, ", ".join(f"{len(found)} {role}s" for role, found in self.roles.items())
        print(f"\n## {self.label}: {self.verb} of {self.gigabytes:g} GB, {seconds:.1f} s\n\nRecords of {counts}.")
        for limit in limits if self.verb != "bare" else ():
            least = (limit.end - limit.start) * self.gigabytes / limit.gigabytes
            source = f"`{limit.label}`" + (f", scaled from {limit.gigabytes:g} GB," if limit.gigabytes < self.gigabytes else "")
            print(f"The limit by {source} is {least:.1f} s, and this is **{seconds / least:.2f}** times that.")
        if self.verb == "bare":
            results = [machine.fields["bare"] for machine in self.returns]
            late, lost = (sum(result[name] for result in results) for name in ("late", "unconfirmed"))
            print(f"That is until the last sender's bytes and parity were synced. {late} began late, and {lost} MiB went unconfirmed.")
        if self.timing:
            phases, report = ", ".join(f"{time:.1f}" for time in self.timing["phases"]), self.timing["report"]
            storage, exchange = (report["traffic"][name] / self.timing["bytes"] for name in ("storage", "exchange"))
            print(f"The root's plan, transfer and sync took {phases} s. For each byte, {storage:.3f} went to or from servers", end=" ")
            print(f"and {exchange:.3f} between nodes.")
        began, met, ended = min(self.all("began")), median(self.all("met")), max(self.all("ended"))
        print(f"Untimed: {met - began:.0f} s to meet, {self.start - met:.0f} s to prepare, and {ended - self.end:.0f} s afterwards.")
        filled = {one.host: time - met for one in self.returns if (time := one.finished(met, self.start, "written"))}
        if filled and self.report and json.loads(self.report)["mapped_buffers"]:
            slowest = (f"{host} {filled[host]:.0f} s" for host in sorted(filled, key=lambda host: -filled[host])[:LAST_SHOWN])
            print(f"The median node filled its buffers in {median(filled.values()):.0f} s. The slowest took: {', '.join(slowest)}.")
        events = sum((Counter(machine.fields["events"]) for machine in self.machines), Counter[str]())
        # Most of these are the benchmark's own.
        del events["commit"], events["load"]
        if events:
            print("Events:", ", ".join(f"{count} `{name}`" for name, count in events.most_common()) + ".")
        for machine in self.machines:
            for time, fault in machine.fields["faults"]:
                print(f"{fault} on {machine.host} after {time - self.start:.1f} s.")
            for name in ("missing", "down"):
                if hosts := machine.fields.get(name):
                    print(f"**{name}** at the start: {' '.join(hosts)}.")
        if self.failed:
            last_words = Counter(str(last.get("message"))[:300] for machine in self.failed for last in machine.fields["messages"][-1:])
            print(f"**FAILED** on {len(self.failed)} machines:", *(f"\n- {count}: {text}" for text, count in last_words.most_common(5)))

    def print_phases(self) -> None:
        def first_request(machine: Machine) -> float | None:
            is_worker = machine.role == "aggregator" or "aggregator" not in self.roles
            return min((kind["first"] for kind in machine.kinds()), default=None) if is_worker else None

        def on_disk(*names: str) -> Callable[[Machine], float | None]:
            return lambda machine: machine.finished(self.start, self.end, *names) if machine.role == "server" else None

        phases: dict[str, Callable[[Machine], float | None]] = {
            "plan: its first request for bulk data is sent": first_request,
            "transfer: its link has carried all": self.moved.get,
            "seal: its disk has written all": on_disk("written"),
            "read-back: its disk has read all" if self.verb == "save" else "its disk has read all": on_disk("read"),
            "commit: its ranks have returned" if self.verb == "save" else "it has returned": self.returns.get,
        }
        rows = []
        for phase, time_of in phases.items():
            for role, machines in self.roles.items():
                if role != "catalog" and (times := [time - self.start for machine in machines if (time := time_of(machine))]):
                    half, most, last = (percentile(times, share) for share in (0.5, 0.9, 1))
                    rows.append([phase, f"{len(times)} {role}s", *(f"{time:.1f}" for time in (half, most, last, last - most))])
        show(["seconds until", "of", "half", "90%", "the last", "tail"], rows)

    def print_requests(self) -> None:
        rows: list[Sequence[object]] = []
        for name in sorted({name for machine in self.machines for name in machine.fields.get("kinds", {})}):
            kinds = [kind for machine in self.machines for kind in machine.kinds(name)]
            buckets = sum((Counter(kind["times"]) for kind in kinds), Counter[str]())
            size, times = sum(kind["bytes"] for kind in kinds), sorted(map(int, buckets.elements()))
            if size or name.startswith("server::"):
                spread = (f"{1000 * record.seconds_of(percentile(times, share)):.1f}" for share in (0.5, 0.99, 1))
                span = f"{min(kind['first'] for kind in kinds) - self.start:.1f} to {max(kind['last'] for kind in kinds) - self.start:.1f}"
                rows.append([f"`{name}`", len(times), round(size / len(times) / 1000), *spread, sum(k["unanswered"] for k in kinds), span])
        if tasks := [task for machine in self.machines for task in machine.fields["tasks"]]:
            spread = (f"{1000 * percentile((task[2] for task in tasks), share):.0f}" for share in (0.5, 0.99, 1))
            span = f"{min(task[0] - task[2] for task in tasks) - self.start:.1f} to {max(task[0] for task in tasks) - self.start:.1f}"
            rows.append(["a task", len(tasks), round(mean(task[3] for task in tasks) / 1000), *spread, "", span])
        show(["request", "count", "KB", "typical, ms", "slowest 1%", "slowest", "given up", "seconds"], rows)

    def print_shares(self, stretches: Iterable[tuple[str, float, float]]) -> None:
        def figures(machine: Machine, start: float, end: float) -> list[float]:
            parts = [machine.share(start, end, part) for part in PARTS]
            parts.append(max(machine.share(start, end, "busy") - sum(parts), 0))
            parts += [machine.share(start, end, "steal"), machine.share(start, end, "iowait")]
            nobody, servers, nodes, both = machine.idle_by_cause(start, end)
            return [*parts, servers, nodes, both, nobody, *(machine.rate(start, end, name) for name in (*FLOWS, "disk"))]

        rows = []
        for role, start, end in stretches:
            columns = zip(*(figures(machine, start, end) for machine in self.roles[role]), strict=True)
            rows.append([f"{role}s, {start - self.start:.0f} to {end - self.start:.0f} s", *(round(mean(column)) for column in columns)])
        head = ["mean %", "own code", "its system calls", "tunnel", "other", "stolen", "waits: its disk", "servers", "nodes", "both"]
        show([*head, "to be asked", "MB/s in", "out", "read", "written", "disk busy, %"], rows)

    def print_costs(self) -> None:
        rows = []
        for role, machines in self.roles.items():
            moved = [machine.grown(self.start, self.end, *LINK) / 1000 for machine in machines]
            total = sum(moved)
            per_gigabyte = 1 / total if role != "catalog" and total > 0 else math.nan
            costs = (sum(machine.grown(self.start, self.end, part) for machine in machines) / 100 for part in (*PARTS, "steal"))
            peaks = (max(machine.peak(self.start, self.end, name) for machine in machines) for name in ("memory", "links"))
            resent = round(median(machine.grown(self.start, self.end, "resent") for machine in machines))
            spread = f"{min(moved):.1f}, {median(moved):.1f}, {max(moved):.1f}"
            rows.append([f"{role}s", spread, *(f"{cost * per_gigabyte:.2f}".replace("nan", "") for cost in costs), resent, *peaks])
        head = ["whole call", "GB on a link: least, median, most", "processor s a GB: own code", "its system calls", "tunnel", "stolen"]
        show([*head, "segments resent", "most MB of memory", "most connections"], rows)

    def print_last(self) -> None:
        rows, tallies = [], []
        for role in filter(self.finishes, self.roles):
            machines = sorted((machine for machine in self.roles[role] if machine in self.moved), key=lambda one: -self.moved[one])
            half = percentile(self.finishes(role), 0.5)
            work = {machine: machine.grown(self.start, self.transfer_end, *LINK) for machine in machines}
            cost = {machine: machine.grown(self.start, self.transfer_end, "busy", "steal") / work[machine] for machine in machines}
            usual_work, usual_cost = median(work.values()), median(cost.values())
            reasons = []
            for machine in machines[: max(LAST_SHOWN, len(machines) // 10)]:
                end = self.moved[machine]
                since = max(min(half, end - 2), self.start)
                busy, disk = machine.share(since, end, "busy", "steal"), machine.rate(since, end, "disk")
                more, slower = work[machine] / usual_work, cost[machine] / usual_cost
                reasons.append(reason(machine, more, slower, busy, disk))
                figures = (f"{end - self.start:.1f}", f"{more:.2f}", f"{slower:.2f}", round(machine.share(self.start, end, "steal")))
                if len(reasons) <= LAST_SHOWN:
                    rows.append([f"{role} {machine.host}", *figures, round(busy), round(disk), reasons[-1]])
            tallies.append(f"Of the last {role}s: " + ", ".join(f"{count} {why}" for why, count in Counter(reasons).most_common()) + ".")
        head = ["the last", "done at", "bytes, over the median", "processor a byte, likewise", "stolen, %", "in the tail: busy, %"]
        show([*head, "disk busy, %", "why"], rows)
        print("", *tallies, sep="\n")

    def print_slowest_peers(self) -> None:
        sums: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0])
        for machine in self.machines:
            for host, numbers in machine.fields.get("peers", {}).items():
                sums[host] = [a + b for a, b in zip(sums[host], numbers, strict=True)]
        # Nodes are known to each other by their addresses.
        asked = {one: sums.get(one.host) or sums.get(one.fields.get("address", "")) for one in self.machines}
        for role, machines in self.roles.items():
            waits = {one: 1000 * numbers[2] / numbers[1] for one in machines if (numbers := asked[one]) and numbers[1] > LEAST_MB}
            if waits:
                slowest = sorted(waits, key=lambda machine: -waits[machine])[:LAST_SHOWN]
                named = (f"{one.host} {waits[one]:.0f} ({one.share(self.start, self.end, 'steal'):.0f}% stolen)" for one in slowest)
                print(f"Requests to the median {role} take {median(waits.values()):.0f} ms a MB. The slowest are {', '.join(named)}.")

    def print(self, limits: "list[Call]", step: int | None) -> None:
        self.print_head(limits)
        self.print_phases()
        self.print_requests()
        self.print_shares((role, self.start, percentile(self.finishes(role) or [self.end], 0.9)) for role in self.roles)
        self.print_costs()
        self.print_last()
        self.print_slowest_peers()
        starts = [self.start + second for second in range(0, math.ceil(self.end - self.start), step)] if step else []
        self.print_shares((role, at, min(at + (step or 0), self.end)) for role in self.roles if role != "catalog" for at in starts)


def reason(machine: Machine, more: float, slower: float, busy: float, disk: float) -> str:
    """Why it was among the last, from how it differs from the median machine, and how busy it was once that one had finished."""
    if machine.fields["faults"]:
        return "a fault"
    if more >= NOTABLY and more >= slower:
        return "more work"
    if busy >= SATURATED:
        return "a slower machine" if slower >= NOTABLY else "busy with late work"
    if disk >= SATURATED:
        return "its disk"
    return "waiting for others"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="these hold the machines' records, at any depth")
    parser.add_argument("--only", nargs="+", metavar="LABEL", help="these lines")
    parser.add_argument("--step", type=int, help="also the shares for each stretch of this many seconds")
    parser.add_argument("--print", choices=("tables", "reports", "profiles", "messages"), default="tables")
    options = parser.parse_args()
    lines: dict[str, dict[str, Machine]] = defaultdict(dict)
    # Each collection may have the earlier lines again.
    packed = {path.read_bytes() for folder in options.folders for path in folder.rglob(f"*{record.SUFFIX}")}
    for fields in sorted(map(record.unpack, packed), key=lambda fields: fields["host"]):
        lines[fields["label"]][fields["host"]] = Machine(fields)
    calls = sorted((Call(list(machines.values())) for machines in lines.values()), key=lambda call: call.start)
    for call in (call for call in calls if not options.only or call.label in options.only):
        match options.print:
            case "tables":
                call.print(call.limits_among(calls), options.step)
            case "reports":
                print(call.report, end="")
            case "profiles":
                for machine in (machine for machine in call.machines if "profile" in machine.fields):
                    print(f"\n{call.label}: {machine.role} {machine.host}\n{machine.fields['profile']}")
            case "messages":
                logged = [(entry.get("time", call.end), one.host, entry) for one in call.machines for entry in one.fields["messages"]]
                for time, host, entry in sorted(logged, key=lambda item: item[0]):
                    words = (f"{key}={value}" for key, value in entry.items() if key != "time")
                    print(call.label, f"{time - call.start:.1f}", host, *words)


if __name__ == "__main__":
    main()
