#!/usr/bin/python3
"""Promises 62 and 31, and docs/deploy.md: servers can be added under running jobs. One rank has 32 stored files open, under
`ulimit -n 256`. The operator takes the first step of adding a server: it is listed, as retired. The rank writes on, and closes."""
from changing import *

COUNT = 32
with ClusterByHand(10, 0) as cluster:
    flag = SCRATCH / "edited"
    with Launch(cluster, [compiled(HERE / "many_files.c", cc="mpicc.openmpi"), COUNT, flag], 1) as job:
        require(eventually(flag.with_suffix(".ready").exists, 200), f"the job did not write: {job.err()[-300:]}")
        edit(cluster, lambda text: text + f'\n[[servers]]\nid = 10\naddress = "{free_address()}"\ndir = "data/server-10"\nretired = true\n')
        cluster.start("server", 10)
        require(eventually(lambda: cluster.is_up("server", 10), 60), "the server did not start")
        time.sleep(3)  # Every open file is then due to look at the cluster file.
        flag.touch()
        has_ended = job.ends(200)
        counts = {key: int(value) for key, value in re.findall(r"(\w+)=(\d+)", job.out())}
        is_well = has_ended and not any(counts.get(key, 1) for key in ("own_open_failed", "failed_writes", "failed_closes"))
        verdict(is_well, f"ended: {has_ended}, {counts} {job.err()[-400:]}")
