#!/usr/bin/python3
"""docs/reading.md: an open file stays its checkpoint, follows repairs, and once it has expired still survives the loss of a server.
A file is open in a mount. A server is replaced, and the checkpoint is fully repaired. It then expires, and one more server is lost."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

require_root("mount without fusermount3")
SIZE = 64 * MiB
(SCRATCH / "in").write_bytes(image(SIZE, 1))
(SCRATCH / "later").write_bytes(b"x")
(point := SCRATCH / "mount").mkdir()


def is_readable(opens_first):
    with Cluster(servers=4, aggregators=0) as cluster:
        save = lambda name: require(cluster.sheaf("import", SCRATCH / name, "f").returncode == 0, "an import failed")
        save("in")
        mount = subprocess.Popen([RELEASE / "sheaf", "mount", point], env=os.environ | cluster.env, stdout=subprocess.DEVNULL)
        try:
            require(eventually((point / "f").exists, 30), "the mount did not start")
            file = open(point / "f", "rb") if opens_first else None
            cluster.destroy(cluster.role("server")[1])
            unrepaired = found_in(cluster.dir, "data/server-*/*.sealed")
            cluster.up()
            # The manifest from before the repair is freed once the mount has let go of it.
            eventually(lambda: not all(path.exists() for path in unrepaired), 90)
            require(eventually(lambda: cluster.status()["degraded_bytes"] == 0, 60), "there was no repair")
            with file or open(point / "f", "rb") as file:
                save("later"), save("later")
                cluster.destroy(cluster.role("server")[2])
                cluster.up()
                with suppress(OSError):
                    return file.read() == image(SIZE, 1)
                return False
        finally:
            mount.terminate()
            mount.wait(60)


require(is_readable(opens_first=False), "the control, which opens after the repair, failed")
is_kept = is_readable(opens_first=True)
verdict(is_kept, "the open file is read" if is_kept else "the open file gives EIO, although each loss but the last was repaired")
