#!/usr/bin/python3
"""Promises 1 and 31: a close that succeeds survives the loss of a failure domain. A job opens a file and writes. The six servers are then
put into three racks, in the one cluster file that all use. Later the job closes, and a rack is lost."""
from changing import *

SIZE = 32 * MiB
WRITE = ["open a world new sheaf:f", f"write a 0+ {SIZE // 2} o", "sleep 1"]
REST = ["close a => close", "pause closed"]
in_racks = lambda text: re.sub(r'dir = "data/server-(\d)"', lambda it: f'{it[0]}\nfailure_domain = "rack{int(it[1]) // 2}"', text)


def survives(opens_first):
    with ClusterByHand(6, 0) as cluster:
        with Steps(cluster, ([*WRITE, "pause racks"] if opens_first else ["pause racks", *WRITE]) + REST) as job:
            job.reach("racks")
            change_list(cluster, in_racks)
            until_whole(cluster)
            # The rack with the maintenance server goes, so that no repair can come in between.
            owner = int(re.search(r'"maintenance_owner" server=(\d)', max(re.findall(r".*maintenance_owner.*", logs(cluster))))[1])
            rack = cluster.role("server")[owner // 2 * 2:][:2]
            job.go("racks")
            deadline = time.time() + 100
            while not (job.flags / "closed.ready").exists() and time.time() < deadline:
                time.sleep(0.001)
            kill_and_wait(*(server["pid"] for server in rack))
            job.go("closed"), job.finish()
        require(job.of("close") == [0, 0], f"the close failed: {job.err()[-300:]}")
        for server in rack:
            cluster.destroy(server)
        cluster.start("server", *(server["id"] for server in rack))
        return exported(cluster, "f") == f"o*{SIZE}"


require(survives(opens_first=False), "the control, which opens after the change, failed")
is_kept = survives(opens_first=True)
verdict(is_kept, "the file has survived" if is_kept else "the close succeeded, and after the loss of one rack the file cannot be read")
