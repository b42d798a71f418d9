#!/usr/bin/python3
"""Rows 22, 33 and 169. Each save writes its file's whole record to etcd, which frees old ones only every five minutes. Small saves of a
file with a large SHEAF_KEEP so bring etcd to its quota, while the catalog is far below its own limits. The save must get an answer, and
reads and `sheaf rm` must work, at the latest once the cluster has been restarted.

To spare time and disk, the `etcd` on the path runs the real one with 1/256 of the quota that it is given. With CONTROL=1 the file keeps
two checkpoints. WAIT=330 also waits for a compaction."""

import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Cluster, Hung, Job, NAMES, OK, RELEASE, SCRATCH, attempt, layout, read_or_empty, require, run, verdict

SAVES = 800
keep = "2" if os.environ.get("CONTROL") == "1" else "1000"
scaled = SCRATCH / "bin" / "etcd"
scaled.parent.mkdir()
scaled.write_text(f"""#!/bin/sh
for word; do
    shift
    case $word in --quota-backend-bytes=*) word=--quota-backend-bytes=$((${{word#*=}} / 256));; esac
    set -- "$@" "$word"
done
exec {shutil.which("etcd")} "$@"
""")
scaled.chmod(0o755)
load = layout([[(0, 1000)]], 1000)


def in_a_new_job(cluster, call):
    try:
        with Job(cluster, 1, 1, patience=30) as job:
            outcome = call(job) if job.joined.status == OK else job.joined
            return "works" if (outcome.status, outcome.wrong) == (OK, 0) else f"{NAMES[outcome.status]}: {outcome.error}"
    except Hung:
        return "no answer in 30 s"


with Cluster(servers=4, aggregators=0, catalog="etcd", PATH=f"{scaled.parent}:{os.environ['PATH']}") as cluster:
    with Job(cluster, 1, 1, patience=20 + int(os.environ.get("WAIT", 0)), log=SCRATCH / "log", SHEAF_KEEP=keep) as job:
        try:
            for number in range(1, SAVES + 1):
                if (last := NAMES[job.save(load, "f", number).status]) != "OK":
                    break
        except Hung:
            last = f"no answer in {job.patience} s"
    require(number > 1, f"the first save: {last}")
    print(*read_or_empty(SCRATCH / "log").splitlines()[-1:])
    run(RELEASE / "sheaf", "down", cluster.dir)
    restart = attempt(RELEASE / "sheaf", "up", cluster.dir, **cluster.env)
    read = in_a_new_job(cluster, lambda job: job.read(load, "f"))
    removal = cluster.sheaf("rm", "f")
    verdict(
        read == "works" and removal.returncode == 0,
        f"save {number} with SHEAF_KEEP={keep}: {last}. `sheaf down` and `up`: "
        f"{restart.stderr.strip()[-200:] if restart.returncode else 'work'}. "
        f"A read: {read}. `sheaf rm`: {removal.stderr.strip()[-250:] if removal.returncode else 'works'}",
    )
