#!/usr/bin/python3
"""Promises 26 and 27. Under `ulimit -d`, a model takes all the memory that is left, and writes a stored file on servers as it has before.
The calls may fail, but the job must go on. The cluster encrypts, as by default. With CONTROL=1 it has `trust_network = true`."""
import os

from steps import HERE, Cluster, Launch, compiled, require, verdict

program = compiled(HERE / "full_heap_on_servers.c", cc="mpicc.mpich")
with Cluster(servers=3, aggregators=0) as cluster:
    if os.environ.get("CONTROL"):
        cluster.sheaf("down", cluster.dir)
        file = cluster.dir / "cluster.toml"
        file.write_text("trust_network = true\n" + file.read_text())
        cluster.up()
    # A backtrace needs memory too, and can hang.
    with Launch(cluster, [program, "sheaf:f"], 1, "mpich", RUST_BACKTRACE=0) as job:
        job.ends()
        require("filling" in job.out(), f"the first saves failed: {job.err()[-300:]}")
        has_gone_on = "ended" in job.out()
verdict(has_gone_on, "the job went on" if has_gone_on else f"the job was ended: {' '.join(job.err().split())[:200]}")
