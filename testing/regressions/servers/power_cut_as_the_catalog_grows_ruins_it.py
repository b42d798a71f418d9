#!/usr/bin/python3
"""Promise 1: a checkpoint survives power loss. Files with long names are saved until the embedded catalog's file grows, and its
machine loses power within that commit. The catalog must start again by itself, and the saves must go on."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

FILES, SIZE = 400, MiB
cut = SCRATCH / "cut"
program = client(Path(__file__).with_name("grown_files.c"))

with Cluster(3, 0, CUT=str(cut), LD_PRELOAD=str(shim(Path(__file__).with_name("cut_as_it_grows.c")))) as cluster:
    (SCRATCH / "in").write_bytes(image(SIZE, 1))
    require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "the import failed")
    cut.touch()
    alone = {"SHEAF_JOB": "grower", "SHEAF_RANK": "0", "SHEAF_SIZE": "1"}
    saver = subprocess.Popen([program, "0", str(FILES), "2", "1", "1000"], stdout=subprocess.DEVNULL, env=os.environ | cluster.env | alone)
    try:
        eventually(lambda: not cut.exists() or saver.poll() is not None, 300)
        require(not cut.exists(), "the catalog's file did not grow")
        kill_and_wait(cluster.role("catalog")[0]["pid"])
        started = cluster.sheaf("up", cluster.dir)
        has_saved = started.returncode == 0 and saver.wait(300) == OK
    finally:
        saver.kill(), saver.wait()
    is_read = has_saved and cluster.sheaf("export", "f", SCRATCH / "out").returncode == 0
    verdict(is_read and (SCRATCH / "out").read_bytes() == image(SIZE, 1),
            f"the saves {'have' if has_saved else 'have not'} gone on. {' '.join((started.stderr or started.stdout).split())[-250:]}")
