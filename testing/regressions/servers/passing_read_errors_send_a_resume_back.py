#!/usr/bin/python3
"""Rows 9, 13 and 243, and the rule that an I/O error is no damage. During a restart two servers each give one EIO, and no byte is lost.
The resume passes over the newest checkpoint, and the job's save sets it aside, although `verify` passes it. With CONTROL=1 only one
server gives the error.
"""
from pathlib import Path

from by_hand import CONTROL
from kit import MiB, SCRATCH, Cluster, client, eventually, image, require, run, shim, verdict

HERE, SIZE = Path(__file__).parent, 4 * MiB

cluster = Cluster(6, 0)
cluster.env |= {"LD_PRELOAD": str(shim(HERE / "fails_one_read.c")), "SHIM_DIR": str(cluster.faults)}
with cluster:
    for number in 1, 2:
        (SCRATCH / "source").write_bytes(image(SIZE, number))
        require(cluster.sheaf("import", SCRATCH / "source", "ocean", "--checkpoint", number).returncode == 0, "no save")
    largest = sorted(cluster.dir.glob("data/server-*/*.sealed"), key=lambda it: (it.stat().st_size > 256 << 10, it.stat().st_mtime))
    holders = [it.parent.name.removeprefix("server-") for it in largest if it.name == largest[-1].name]
    for server in holders[:1 if CONTROL else 2]:
        cluster.fault(server, "once")
    resumed = run(client(HERE / "resumes_and_saves.c"), SIZE, **cluster.env, SHEAF_JOB="job", SHEAF_RANK="0", SHEAF_SIZE="1").strip()
    cluster.heal()
    aside = [word for word in cluster.sheaf("ls").stdout.split() if ".set-aside-" in word]
    is_whole = aside and eventually(lambda: cluster.sheaf("verify", aside[0]).returncode == 0, 30)
    verdict(resumed == "2", f"the job resumed from {resumed}, and set aside {aside}{', which is whole' if is_whole else ''}")
