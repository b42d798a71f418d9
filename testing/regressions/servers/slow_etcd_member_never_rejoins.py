#!/usr/bin/python3
"""Promises 19 and 30: an etcd member may be restarted, and then counts again. One is killed and started while the other two take 450 ms each way
to answer it, which a job's calls put up with. The control has no delay."""
import sys

sys.dont_write_bytecode = True
from moving import *


def rejoins(delay):
    with Cluster(4, 0, "etcd") as cluster:
        require(save(cluster, 1).status == OK, "the first save failed")
        far, log = cluster.dir / "far.toml", cluster.dir / "far.log"
        text = (cluster.dir / "cluster.toml").read_text()
        for other in cluster.role("catalog")[:2]:
            text = text.replace(f'"{other["address"]}"', f'"{slow_relay(other["address"], lambda: delay)}"')
        far.write_text(text)
        kill_and_wait(*descendants(int((cluster.dir / "run/catalog-2.pid").read_text().split()[0])))
        with Job(cluster, 2, SHEAF_CLUSTER=str(far)) as job:
            require(job.joined.status == OK and job.save(load, "f", 2).status == OK, "a job cannot save from so far away")
        port = cluster.role("catalog")[2]["address"].rsplit(":", 1)[1]
        with log.open("w") as errors:
            member = subprocess.Popen([RELEASE / "sheaf", "catalog", "--id", "2", "--cluster", far], stderr=errors)
        try:
            return eventually(lambda: run("ss", "-Hltn", f"sport = :{port}"), 90), log.read_text().splitlines()
        finally:
            member.kill(), member.wait()


require(rejoins(0)[0], "the control did not rejoin")
is_back, lines = rejoins(0.45)
verdict(is_back, f"the member is {'back' if is_back else 'still out after 90 s'}, after {sum('cannot rejoin' in it for it in lines)} failed tries. {lines[-1:]}")
