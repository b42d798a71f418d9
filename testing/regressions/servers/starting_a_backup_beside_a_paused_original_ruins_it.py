#!/usr/bin/python3
"""A stopped cluster's folder is copied as a backup. The original goes on, and one of its servers dies while the rest are
paused (CONTROL=1: they are not). `sheaf up` on the backup must be
refused and change nothing: its server would take the dead one's place, and delete what the original has expired."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 8 * MiB
backup = SCRATCH / "backup"
stored = lambda: {file: file.read_bytes() for file in found_in(backup, "data/**") if file.is_file()}

with Cluster(servers=3, aggregators=0, catalog=os.environ.get("CATALOG", "embedded")) as cluster:
    def save(seed):
        (SCRATCH / "in").write_bytes(image(SIZE, seed))
        require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")

    save(1)
    cluster.sheaf("down", cluster.dir)
    run("cp", "-a", cluster.dir, backup)
    before = stored()
    cluster.up()
    save(2), save(3)
    kill_and_wait(cluster.role("server")[1]["pid"])
    try:
        paused = [] if os.environ.get("CONTROL") else [process["pid"] for process in cluster.processes]
        for pid in paused:
            send(pid, signal.SIGSTOP)
        beside = attempt(RELEASE / "sheaf", "up", backup)
        for pid in paused:
            send(pid, signal.SIGCONT)
        if attempt("pgrep", "-f", f"server --id 1 --cluster {backup}").returncode == 0:
            eventually(lambda: not all(file.exists() for file in before), 30)
        cluster.sheaf("down", cluster.dir)
        attempt(RELEASE / "sheaf", "down", backup)
        after = stored()
        alone = attempt(RELEASE / "sheaf", "up", backup)
        exported = cluster.sheaf("export", "f", SCRATCH / "out", SHEAF_CLUSTER=str(backup / "cluster.toml"))
    finally:
        attempt(RELEASE / "sheaf", "down", backup)

is_read = alone.returncode == exported.returncode == 0 and (SCRATCH / "out").read_bytes() == image(SIZE, 1)
verdict(beside.returncode != 0 and after == before and is_read,
        f"{len(before.keys() - after.keys())} of the backup's files are gone, it is {'unchanged' if after == before else 'changed'}, "
        f"and {'is' if is_read else 'cannot be'} read by itself. {' '.join(beside.stderr.split())[:90]}")
