#!/usr/bin/python3
"""Promise 81. After a recovery nothing that the servers had is deleted, and `recover` and `status` name `sheaf purge`. That lists what
would be lost. With --yes it frees that, but nothing that a kept checkpoint, a running save or a file that is open in a mount needs."""
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import RELEASE, SCRATCH, Cluster, MiB, eventually, found_in, image, kill_and_wait, require, require_root, run, verdict
from operating import having_set_aside

SIZE = 8 * MiB


def objects():
    return {file.with_name(file.name.removeprefix("aside.")) for file in found_in(cluster.dir, "data/*/*.sealed")}


def save(file, seed):
    """Gives the objects that the save adds."""
    before = objects()
    (SCRATCH / "in").write_bytes(image(SIZE, seed))
    require(cluster.sheaf("import", SCRATCH / "in", file).returncode == 0, "an import failed")
    return objects() - before


def reads(file, seed):
    is_read = cluster.sheaf("export", file, SCRATCH / "out").returncode == 0 and (SCRATCH / "out").read_bytes() == image(SIZE, seed)
    return is_read and cluster.sheaf("verify", file).returncode == 0


def recover_and_purge(open_file):
    save("open", 2), save("open", 3), save("kept", 4)
    expiring = save("f", 5)
    kill_and_wait(cluster.role("catalog")[0]["pid"])
    shutil.rmtree(cluster.dir / "data/catalog-0")
    run(RELEASE / "sheaf", "up", cluster.dir)
    yield "recover names purge", "sheaf purge" in cluster.sheaf("recover").stdout
    later = save("f", 6)
    save("f", 7), save("f", 8)
    yield "later saves expire as usual", eventually(lambda: not objects() & later and not any(map(Path.exists, expiring)), 60)
    yield "status names purge", "sheaf purge" in cluster.sheaf("status").stdout
    listed = json.loads(cluster.sheaf("purge", "--json").stdout or "{}")
    yield "the list has what would be lost", listed.get("lost") == {"f": [1]}
    yield "nothing is deleted without --yes", expiring <= objects()
    # The mount finds that its hold is gone when it next renews it.
    time.sleep(10)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(save, "running", 9)
        yield "the purge succeeds", cluster.sheaf("purge", "--yes").returncode == 0
        running.result()
    yield "the room is freed", not objects() & expiring and not having_set_aside(cluster)
    yield "status is silent", "set aside" not in cluster.sheaf("status").stdout
    yield "kept checkpoints are whole", reads("kept", 4) and reads("f", 8) and reads("running", 9)
    content = None
    with suppress(OSError):
        content = open_file.readall()
    yield "the open file is read", content == image(SIZE, 1)


require_root("mount without fusermount3")
with Cluster(servers=4, aggregators=0) as cluster:
    save("open", 1)
    (point := SCRATCH / "mount").mkdir()
    mount = subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | cluster.env, stdout=subprocess.DEVNULL)
    try:
        require(eventually((point / "open").exists, 30), "it was not mounted")
        with open(point / "open", "rb", 0) as file:
            untrue = [claim for claim, holds in recover_and_purge(file) if not holds]
    finally:
        mount.terminate(), mount.wait()
verdict(not untrue, f"what is not so: {untrue}")
