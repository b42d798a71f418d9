#!/usr/bin/python3
"""Promises 1 and 8. A running cluster's data is deleted, a backup is moved into its place, and `sheaf up` follows at once. Each process
notices the loss of its folder at its own next look, so some have ended and others have not. Two servers are killed here, to stand for
those that have noticed first. The backup must not be deleted. In the control all processes have ended before `sheaf up`."""
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 4 * MiB


def restore(is_control):
    """What becomes of the backup."""
    with Cluster(servers=4, aggregators=0) as cluster:
        copy, backup, data, file = SCRATCH / new_name(), SCRATCH / new_name(), cluster.dir / "data", cluster.dir / "cluster.toml"

        def save(seed):
            copy.write_bytes(image(SIZE, seed))
            require(cluster.sheaf("import", copy, "f").returncode == 0, "an import failed")

        save(1)
        cluster.sheaf("down", cluster.dir)
        run("cp", "-a", data, backup)
        # Processes then look at their folders every two seconds.
        file.write_text(re.sub(r"suspect_after = .*", "suspect_after = 8.0", file.read_text()))
        cluster.up()
        save(2), save(3)
        time.sleep(4.3)
        everybody = [process["pid"] for process in cluster.processes]
        kill_and_wait(*[server["pid"] for server in cluster.role("server")[:2]])
        require(eventually(lambda: attempt("rm", "-rf", data).returncode == 0, 10), "it cannot be deleted")
        backup.rename(data)
        objects = found_in(data, "*/*.sealed")
        if not is_control:
            cluster.sheaf("up", cluster.dir)
        require(eventually(lambda: all(map(has_ended, everybody)), 60), "a process has outlived its folder")
        run(RELEASE / "sheaf", "up", cluster.dir)
        cluster.sheaf("recover")
        if cluster.sheaf("export", "f", copy).returncode == 0 and copy.read_bytes() == image(SIZE, 1):
            return "read"
        eventually(lambda: not any(one.exists() for one in objects), 30)
        kept = sum(one.exists() or one.with_name(f"aside.{one.name}").exists() for one in objects)
        return "set aside" if kept == len(objects) else f"left with {kept} of {len(objects)} objects"


with ThreadPoolExecutor(4) as pool:
    control, *found = pool.map(restore, [True, False, False, False])
require(control == "read", f"in the control the backup is {control}")
verdict(set(found) <= {"read", "set aside"}, f"the backup is {found}")
