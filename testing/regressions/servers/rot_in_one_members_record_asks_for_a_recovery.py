#!/usr/bin/python3
"""Row 163: any two etcd members with their data are enough.

While the cluster is down, one bit flips in one member, in the version of a file's record. After the start, a save must succeed without
`sheaf recover`. With CONTROL=1 nothing flips.
"""
import re

from by_hand import CONTROL, ClusterFile
from kit import Cluster, eventually, require, verdict

# The key, the revision that created it, and the tag of the one that last changed it.
BEFORE_VERSION = re.compile(rb"items/files/field\x10[\x80-\xff]*[\x00-\x7f]\x18")

with Cluster(4, 0, "etcd") as cluster:
    file = ClusterFile(cluster.dir / "cluster.toml")
    file.saves("field", 1)
    # At a cold start one of the three may get a new copy, which ends its rot. So each has its turns.
    for number, member in enumerate(cluster.role("catalog")[::-1] * 2, 2):
        database = cluster.dir / member["dir"] / "etcd/member/snap/db"
        require(eventually(lambda path=database: BEFORE_VERSION.search(path.read_bytes()), 60), "the record is not in the database")
        require(cluster.sheaf("down", cluster.dir).returncode == 0, "the cluster does not stop")
        stored = bytearray(database.read_bytes())
        for found in BEFORE_VERSION.finditer(bytes(stored)):
            stored[found.end()] ^= 0 if CONTROL else 1
        database.write_bytes(stored)
        cluster.sheaf("up", cluster.dir)
        if (saved := file.save("field", number)).returncode != 0:
            verdict(False, f"two members are sound, and a save says: {saved.stderr.strip()}")
verdict(True, "all saves succeeded")
