#!/usr/bin/python3
"""On servers too, SHEAF_KEEP sets a new file's number, and can only raise an existing file's. Other files have the cluster's."""
from restarting import check, conclude, kept, model
from kit import INVALID, OK, RELEASE, Cluster, require, run

with Cluster(3, 0, flags=["--keep", 3]) as cluster:
    def save(file, steps, keep=""):
        for step in steps:
            require(model(cluster, file, step, SHEAF_KEEP=keep).status == OK, "a save failed")
        return kept(cluster)[file]

    save("many", [1], "5")
    check("a new file remembers its number", save("many", range(2, 8)), [3, 4, 5, 6, 7])
    check("a lower value", save("many", [8], "1"), [4, 5, 6, 7, 8])
    check("a new file may keep fewer than the cluster", save("few", [1, 2, 3], "1"), [3])
    save("old", [1, 2])
    check("a lower value than the cluster's", save("old", [3, 4], "1"), [2, 3, 4])
    save("raised", [1, 2])
    check("a higher value", save("raised", [3, 4, 5], "4"), [2, 3, 4, 5])
    cluster.sheaf("keep", 2)
    check("a file without a number follows the cluster", save("old", [5]), [4, 5])

    cluster.sheaf("rm", "raised", "--after", 2)
    cluster.destroy(cluster.role("catalog")[0])
    run(RELEASE / "sheaf", "up", cluster.dir)
    require(cluster.sheaf("recover").returncode == 0, "the recovery failed")
    check("the number outlives going back, and the catalog", save("raised", [6, 7, 8, 9]), [6, 7, 8, 9])
    check("a value that makes no sense", model(cluster, "few", 4, SHEAF_KEEP="0").status, INVALID)
conclude()
