#!/usr/bin/python3
"""Promise 29: `sheaf recover` can be run again at any time. Under a running job the catalog is lost or put back.
A recovery is then killed part way, a little later in each round, and three more run at once."""
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from steady_saver import SteadySaver, copy_catalog, kit, lose_catalog, recover


def problems_with(catalog):
    with kit.Cluster(10, catalog=catalog) as cluster:
        backup = copy_catalog(cluster)
        with SteadySaver(cluster) as saver:
            kit.require(saver.goes_on(), "no save succeeds before the first fault")
            for turn in range(8):
                lose_catalog(cluster, backup if turn % 2 else None)
                with suppress(subprocess.TimeoutExpired):
                    cluster.sheaf("recover", timeout=0.02 + 0.012 * turn)
                with ThreadPoolExecutor(3) as rivals:
                    list(rivals.map(cluster.sheaf, ["recover"] * 3))
                recover(cluster, saver)
        return saver.problems(excused=[kit.UNAVAILABLE, kit.PEER_LOST])


problems = problems_with("embedded") + problems_with("etcd")
kit.verdict(not problems, problems[:3] or "every save that succeeded is there, and no other")
