#!/usr/bin/env python3
"""Runs a command, and shows how busy a disk was in each burst of reading or writing that it made.

    bench/scripts/timeline.py DISK COMMAND...

DISK is a name under /sys/block. A line has the burst's milliseconds, megabytes and rate, the size
of a request, and the share of the time in which the disk had none. Then come, for each tenth of
the burst, the rate in hundreds of MB/s, the requests in flight, and the processors in use.
"""

import os
import subprocess
import sys
import time
from collections import namedtuple
from pathlib import Path

Sample = namedtuple("Sample", "time bytes requests in_flight processor")
INTERVAL, LONGEST_GAP, LEAST_BYTES = 0.002, 0.1, 100e6


def sample(disk):
    fields = list(map(int, Path("/sys/block", disk, "stat").read_text().split()))
    with open("/proc/stat") as stat:
        user, nice, system, _, _, irq, softirq = map(int, stat.readline().split()[1:8])
    processor = (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")
    return Sample(time.monotonic(), 512 * (fields[2] + fields[6]), fields[0] + fields[4], fields[8],
                  processor)


def bursts(samples):
    moving = [index for index in range(1, len(samples))
              if samples[index].bytes - samples[index - 1].bytes > 1 << 17]
    breaks = [index for index in range(1, len(moving))
              if samples[moving[index]].time - samples[moving[index - 1]].time > LONGEST_GAP]
    for first, end in zip([0, *breaks], [*breaks, len(moving)]) if moving else []:
        burst = samples[moving[first] - 1:moving[end - 1] + 1]
        if burst[-1].bytes - burst[0].bytes >= LEAST_BYTES:
            yield burst


def rate(samples, field):
    first, last = samples[0], samples[-1]
    return (getattr(last, field) - getattr(first, field)) / (last.time - first.time)


def describe(burst):
    seconds, speed = burst[-1].time - burst[0].time, rate(burst, "bytes")
    idle = sum(sample.in_flight == 0 for sample in burst) / len(burst)
    edges = [(len(burst) - 1) * tenth // 10 for tenth in range(11)]
    tenths = [burst[start:end + 1] for start, end in zip(edges, edges[1:]) if start < end]
    rows = ([rate(tenth, "bytes") / 1e8 for tenth in tenths],
            [sum(sample.in_flight for sample in tenth) / len(tenth) for tenth in tenths],
            [rate(tenth, "processor") for tenth in tenths])
    return (f"{seconds * 1e3:.0f} ms {speed * seconds / 1e6:.0f} MB {speed / 1e6:.0f} MB/s "
            f"{speed / rate(burst, 'requests') / 1e3:.0f} KB {idle:.0%} | "
            + " | ".join(" ".join(f"{value:.0f}" for value in row) for row in rows))


def main(disk, *command):
    child, samples = subprocess.Popen(command), []
    while child.poll() is None:
        samples.append(sample(disk))
        time.sleep(INTERVAL)
    print("\n".join(map(describe, bursts(samples))))
    return child.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
