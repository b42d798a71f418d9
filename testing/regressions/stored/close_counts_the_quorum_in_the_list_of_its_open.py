#!/usr/bin/python3
"""Promise 7: a call succeeds on a healthy cluster. A job has a file open and synced. Two of four servers die, one after the other,
and each is retired and repaired after two new ones have been added. Then the job closes."""
from changing import *

SIZE = 8 * MiB
WRITE = ["open a world new sheaf:f", f"write_all a 0+ {SIZE // 2} o", "sync a"]
with ClusterByHand(4, 0) as cluster:
    control = [step.replace(" a", " b").replace(":f", ":g") for step in WRITE] + ["close b => control"]
    with Steps(cluster, [*WRITE, "pause synced", *control, "close a => close"]) as job:
        job.reach("synced")
        new = "".join(f'\n[[servers]]\nid = {id}\naddress = "{free_address()}"\ndir = "data/server-{id}"\nretired = true\n' for id in (4, 5))
        edit(cluster, lambda text: text + new)
        cluster.start("server", 4, 5)
        time.sleep(3)
        change_list(cluster, lambda text: text.replace("retired = true\n", ""))
        for id in 2, 3:
            cluster.destroy(cluster.role("server")[id])
            change_list(cluster, retiring(id))
            # Status speaks of the open file only once all that it can count is whole.
            require(eventually(lambda: has_exposed_writes(cluster), 90), "the cluster stays degraded")
        job.go("synced"), job.finish(150)
    require(job.of("control") == [0, 0], "the control, which opens after the change, failed")
    is_kept = job.of("close") == [0, 0] and exported(cluster, "f") == f"o*{SIZE}"
    verdict(is_kept, "the close has committed" if is_kept else f"all four servers in service are up, and the close fails: {job.err()[-250:]}")
