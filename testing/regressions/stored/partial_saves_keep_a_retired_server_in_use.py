#!/usr/bin/python3
"""Promise 8, and `sheaf status`: repair drains a retired server by itself. A job makes one small partial save after another.
The control is the same job, which rests while the server is retired."""
from changing import *

SIZE = 128 * MiB
whole, part = layout(deal(SIZE, MiB, 2), SIZE), layout([[(0, 4096)], [(4096, 4096)]], SIZE)


def drains(keeps_saving):
    with ClusterByHand(6, 1) as cluster, Job(cluster) as job:
        require(job.save(whole, "f", 1).status == OK and job.save(part, "f", 2).status == OK, "a first save failed")
        sealed = lambda: found_in(cluster.dir / "data/server-5", "*.sealed")
        require(sealed(), "the server holds nothing")
        edit(cluster, retiring(5))
        number, deadline = 2, time.time() + 60
        while sealed() and time.time() < deadline:
            number += 1
            require(job.call("write", "f", number).status == OK, "a save failed") if keeps_saving else time.sleep(0.1)
        return not sealed(), logs(cluster).count('event="repair"')


require(drains(keeps_saving=False)[0], "the control was not drained")
is_drained, repairs = drains(keeps_saving=True)
verdict(is_drained, f"after {repairs} repairs the retired server is {'drained' if is_drained else 'still in use'}")
