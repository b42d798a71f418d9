#!/usr/bin/env python3
"""Counts the system calls on a folder that each process makes, in a join and in a save.

usage: count.py SHEAF LIBSHEAF.SO INCLUDE_DIR
"""

import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

PROGRAM = r"""
#include <sheaf.h>
#include <stdlib.h>
#include <unistd.h>
static char bytes[1 << 20];
int main(int count, char **arguments) {
    sheaf_job *job;
    if (atoi(getenv("SHEAF_RANK")) == 0) sleep(atoi(arguments[2]));
    if (sheaf_join(&job)) return 1;
    access("PHASE-save", 0);
    sheaf_piece mine = {sheaf_rank(job) * sizeof bytes, sizeof bytes};
    if (sheaf_write_all(job, "f", atoi(arguments[1]), sheaf_size(job) * sizeof bytes, &mine, 1, bytes))
        return 1;
    access("PHASE-leave", 0);
    return sheaf_leave(job);
}
"""
# Reads, writes, closes and questions about an open file are left out.
KINDS = {
    "changes": r"(mkdir|linkat|unlink|rename|rmdir)\w*\(|openat\(.*O_CREAT",
    "syncs": r"fsync\(",
    "lookups": r'(openat|statx|newfstatat)\(AT_FDCWD|(access|readlink)\(',
}
sheaf, library, include = (str(Path(path).resolve()) for path in sys.argv[1:])


def count(trace):
    counts, phase = Counter(), "join"
    for line in trace.read_text().splitlines():
        if found := re.search(r"PHASE-(\w+)", line):
            phase = found[1]
        elif "/store" in line:
            counts[phase, next((k for k, it in KINDS.items() if re.search(it, line)), None)] += 1
    return counts


def show(who, group):
    mean = lambda *key: sum(counts[key] for counts in group) / len(group)
    phases = ("/".join(f"{mean(phase, kind):.0f}" for kind in KINDS) for phase in ("join", "save", "leave"))
    print(f"  {who:14}", *(f"{cell:>12}" for cell in phases))


with tempfile.TemporaryDirectory() as work:
    work = Path(work)
    (work / "store").mkdir()
    (work / "p.c").write_text(PROGRAM)
    subprocess.run(["cc", f"-I{include}", "p.c", library], cwd=work, check=True)
    print(f"64 ranks on 8 nodes; mean {'/'.join(KINDS)} of a process in: join, save, leave")
    for number, (title, late) in enumerate([("first use", 0), ("", 0), ("", 0), ("fourth job", 0), ("rank 0 is 60 s late", 60)], 1):
        rank = f"strace -f -y -e trace=%file,fsync -o trace-$SHEAF_RANK ./a.out {number} {late}"
        run = f"env SHEAF_INTERFACE=lo SHEAF_LOG=error {sheaf} run --store store -n 64 --nodes 8 sh -c"
        subprocess.run([*run.split(), rank], cwd=work, check=True)
        ranks = [count(work / f"trace-{rank}") for rank in range(64)]
        # A node's leader is the one that writes.
        nodes = [sorted(ranks[at : at + 8], key=lambda it: -it["save", "changes"]) for at in range(0, 64, 8)]
        if title:
            print(title)
            show("root", [nodes[0][0]])
            show("other leader", [node[0] for node in nodes[1:]])
            show("other rank", [rank for node in nodes for rank in node[1:]])
