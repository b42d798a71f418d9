#!/usr/bin/python3
"""Promise 76: under `sheaf mount` an open file stays its checkpoint. That checkpoint has expired and is only held, when the catalog is lost
and recovered. The file must still be read. In the control the catalog only restarts."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

SIZE = 8 * MiB


def is_read(is_lost):
    with Cluster(servers=4, aggregators=0) as cluster:
        def save(seed):
            (SCRATCH / "in").write_bytes(image(SIZE, seed))
            require(cluster.sheaf("import", SCRATCH / "in", "f").returncode == 0, "an import failed")

        save(1)
        objects, point = found_in(cluster.dir, "data/*/*.sealed"), SCRATCH / new_name()
        point.mkdir()
        mount = subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | cluster.env, stdout=subprocess.DEVNULL)
        try:
            require(eventually((point / "f").exists, 30), "it was not mounted")
            with open(point / "f", "rb", 0) as file:
                save(2), save(3)
                kill_and_wait(cluster.role("catalog")[0]["pid"])
                if is_lost:
                    shutil.rmtree(cluster.dir / "data/catalog-0")
                run(RELEASE / "sheaf", "up", cluster.dir)
                require(cluster.sheaf("recover").returncode == 0, "the recovery failed")
                eventually(lambda: not any(one.exists() for one in objects), 15)
                with suppress(OSError):
                    return file.readall() == image(SIZE, 1)
                return False
        finally:
            mount.terminate(), mount.wait()


require(is_read(is_lost=False), "the control failed")
found = is_read(is_lost=True)
verdict(found, f"after the recovery the open file {'is read' if found else 'cannot be read'}")
