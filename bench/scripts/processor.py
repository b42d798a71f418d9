#!/usr/bin/env python3
"""Prints the time and the processor seconds a GB of saves and restarts, on uneven traffic.

    bench/scripts/processor.py FOLDER CASES COMMAND...

CASES is a list such as `cirrus/256/8/2GB,shuffled/16/1/1GB/2`: the pattern, ranks, nodes, bytes,
and perhaps how many cores everything is confined to. `shuffled` is cirrus with shuffled ranks.
Each COMMAND is a way to run `sheaf`, such as `./old/sheaf`, and gets a column. A column has the
median of the saves after the first and, past the bar, the restart: milliseconds, and then the
processor milliseconds a GB of the ranks with their leaders, the aggregators, and the servers.
"""

import json
import shlex
import statistics
import subprocess
import sys


def run(command, folder, case):
    pattern, ranks, nodes, size, *cores = case.split("/")
    confined = ["taskset", "-c", f"0-{int(cores[0]) - 1}"] if cores else []
    load = ["--placement", pattern] if pattern == "shuffled" else ["--pattern", pattern]
    shape = ["--ranks", ranks, "--nodes", nodes, "--aggregators", nodes if cores else "8"]
    bench = ["bench", "--json", "--saves", "4", "--dir", folder, "--bytes", size]
    arguments = confined + shlex.split(command) + bench + load + shape
    done = subprocess.run(arguments, capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr)
    return json.loads(done.stdout)["calls"]


def figures(calls):
    def of_call(call):
        roles = (call["processor"][role] for role in ("ranks", "aggregators", "servers"))
        return [call["seconds"], *(seconds / call["bytes"] * 1e9 for seconds in roles)]

    return " ".join(f"{statistics.median(each) * 1e3:.0f}" for each in zip(*map(of_call, calls)))


def main(folder, cases, *commands):
    for case in cases.split(","):
        series = [run(command, folder, case) for command in commands]
        print(case, *(f"{figures(calls[1:-1])}|{figures(calls[-1:])}" for calls in series), sep="\t")


if __name__ == "__main__":
    main(*sys.argv[1:])
