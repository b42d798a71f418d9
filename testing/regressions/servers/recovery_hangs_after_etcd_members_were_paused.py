#!/usr/bin/python3
"""Promise 29: a running job goes on after a recovery. Each etcd member is paused in turn, which forces elections.
Then all are lost, and the new ones count their terms from the start."""
import signal
import time

from steady_saver import SteadySaver, kit, lose_catalog, recover

PAUSE_SECONDS = 2

with kit.Cluster(10, catalog="etcd") as cluster:
    with SteadySaver(cluster) as saver:
        for member in cluster.role("catalog") * 2:
            processes = kit.descendants(member["pid"])
            for pid in processes:
                kit.send(pid, signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
            for pid in processes:
                kit.send(pid, signal.SIGCONT)
            kit.require(saver.goes_on(), "no save succeeds after a pause")
        lose_catalog(cluster)
        recover(cluster, saver)
    problems = saver.problems(excused=[kit.UNAVAILABLE, kit.PEER_LOST])
kit.verdict(not problems, problems[:3] or "every save that succeeded is there, and no other")
