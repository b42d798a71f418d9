#!/usr/bin/python3
"""docs/deploy.md: the catalog runs on etcd 3.4 to 3.7. The installed etcd is made to name itself 3.7, and to take that release's
flags, none of which is experimental. A cluster must start, and save."""
import os
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import OK, SCRATCH, RELEASE, Cluster, Job, MiB, attempt, deal, layout, verdict  # noqa: E402

FLAG = "peer-skip-client-san-verification"
installed = shutil.which("etcd")
knows_flag = attempt(installed, f"--{FLAG}", "--version").returncode == 0
stand_in = SCRATCH / "etcd"
stand_in.write_text(f"""#!/bin/sh
for word; do
    shift
    case $word in
        --version) echo "etcd Version: 3.7.5"; exit ;;
        --experimental-*) echo "flag provided but not defined: $word" >&2; exit 2 ;;
        --{FLAG}) word=--{"" if knows_flag else "experimental-"}{FLAG} ;;
    esac
    set -- "$@" "$word"
done
exec {installed} "$@"
""")
stand_in.chmod(0o755)

cluster = Cluster(catalog="etcd", PATH=f"{SCRATCH}:{os.environ['PATH']}")
try:
    started = cluster.sheaf("up", cluster.dir, *cluster.flags)
    if started.returncode != 0:
        verdict(False, f"the cluster did not start: {started.stderr.strip()[-200:]}")
    with Job(cluster, 2) as job:
        saved = job.save(layout(deal(MiB, 65536, 2), MiB), "f", 1)
    verdict(saved.status == OK, f"the save gave {saved.status}")
finally:
    attempt(RELEASE / "sheaf", "down", cluster.dir)
