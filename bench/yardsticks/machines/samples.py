#!/usr/bin/env python3
"""Prints this machine's counters twice a second: `samples.py [TUNNEL]`, where TUNNEL names the process that carries its traffic."""
import os
import sys
import time
from collections import Counter
from pathlib import Path

SECONDS = 0.5
# Places in what process_fields returns.
STATE, PARENT, USER, SYSTEM, BEGAN = 0, 1, 11, 12, 19
PARENT_OF_KERNEL_THREADS = "2"
# In hundredths of a second. These four are all of the processors' time.
TICKS = ("busy", "idle", "iowait", "steal")
# Parts of `busy`: Sheaf, etcd or `bare` in their own code, the same in the kernel, and the tunnel's process.
PARTS = ("own", "calls", "tunnel")
# In MB.
FLOWS = ("received", "sent", "read", "written")
# `time` is in hundredths of a second, and so is `disk`, for which a disk had a request. `resent` counts TCP segments.
# `memory` is the MB that are anonymous or shared, so it leaves out buffers that are mapped from files. `links` are TCP's.
COLUMNS = ("time", *TICKS, *PARTS, *FLOWS, "disk", "resent", "memory", "links")
MB = 1_000_000


def process_fields(pid: int) -> list[str]:
    """What /proc/PID/stat has after the name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def traffic() -> tuple[int, int]:
    """Bytes received and sent by the busiest interfaces. A sum would count a tunnel's twice."""
    interfaces = [row for row in rows("/proc/net/dev")[2:] if row[0] != "lo"]
    received, sent = (max((int(row[column]) for row in interfaces), default=0) for column in (1, 9))
    return received, sent


def named_numbers(path: str) -> dict[str, int]:
    return {row[0]: int(row[1]) for row in rows(path)}


class Processes:
    """The processor time of Sheaf and of the tunnel."""

    def __init__(self, tunnel: str | None) -> None:
        self.tunnel = tunnel
        self.kernel_threads: set[str] = set()
        # Ended processes stay in here, so that no sum ever falls.
        self.used: dict[tuple[str, str], int] = {}

    def ticks(self) -> list[int]:
        for pid in set(filter(str.isdigit, os.listdir("/proc"))) - self.kernel_threads:
            try:
                head, _, rest = Path(f"/proc/{pid}/stat").read_text().rpartition(")")
            except OSError:
                continue
            name, fields = head.partition("(")[2], rest.split()
            if fields[PARENT] == PARENT_OF_KERNEL_THREADS:
                self.kernel_threads.add(pid)
            elif name.startswith(("sheaf", "bare", "etcd")):
                self.used[pid, "own"], self.used[pid, "calls"] = int(fields[USER]), int(fields[SYSTEM])
            elif name == self.tunnel:
                self.used[pid, "tunnel"] = int(fields[USER]) + int(fields[SYSTEM])
        sums: Counter[str] = Counter()
        for (_, part), ticks in self.used.items():
            sums[part] += ticks
        return [sums[part] for part in PARTS]


def sample(processes: Processes) -> list[int]:
    now = round(time.time() * 100)
    user, nice, system, idle, iowait, hard, soft, steal = map(int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9])
    ticks = (user + nice + system + hard + soft, idle, iowait, steal, *processes.ticks())
    paging, memory = named_numbers("/proc/vmstat"), named_numbers("/proc/meminfo")
    flows = (flow // MB for flow in (*traffic(), paging["pgpgin"] * 1024, paging["pgpgout"] * 1024))
    disk = max(int(row[12]) for row in rows("/proc/diskstats")) // 10
    tcp = dict(zip(*(row for row in rows("/proc/net/snmp") if row[0] == "Tcp"), strict=True))
    held = (memory["AnonPages"] + memory["Shmem"]) * 1024 // MB
    return [now, *ticks, *flows, disk, int(tcp["RetransSegs"]), held, int(tcp["CurrEstab"])]


def main() -> None:
    processes = Processes(sys.argv[1] if len(sys.argv) > 1 else None)
    while True:
        print(*sample(processes), flush=True)
        time.sleep(SECONDS - time.time() % SECONDS)


if __name__ == "__main__":
    main()
