#!/usr/bin/python3
"""Row 561: a job that outlives a restore gets CONFLICT from a partial save if the backup lacks what it last saved or read.

A backup with checkpoints 10 and 30 is made while a job computes. The file then goes back to 10, which the job reads, and it saves 20. The
backup is restored, which lacks 20. The job's partial save of 40 succeeds, and inherits from the 30 that it has given up.
With CONTROL=1 the backup is made before 30 is saved, and that save gets CONFLICT.
"""
import shutil

from by_hand import CONTROL, Site, hosts
from kit import CONFLICT, NAMES, OK, Job, MiB, Model, deal, layout, require, run, verdict

SERVERS, ALL, HALF = hosts("s", 4), deal(MiB, 65536, 2), deal(MiB // 2, 65536, 2)

with Site() as site:
    file = site.file("cluster", "catalog", SERVERS)

    def start(*flags):
        site.start_catalog(file, "catalog", *flags)
        site.start_servers(file, SERVERS)

    start("--format")
    file.saves("ocean", *[10] if CONTROL else [10, 30])
    with Job(file, 2, 1) as job:
        require(job.read(layout(ALL, MiB), "ocean").status == OK, "the restart fails")
        site.stop("catalog", *SERVERS)
        for host in SERVERS:
            run("cp", "-a", site.data(host), site.data(f"{host}.backup"))
        start()
        require(file.sheaf("rm", "ocean", "--after", 10).returncode == 0, "going back fails")
        require(job.read(layout(ALL, MiB), "ocean").number == 10, "the job does not read 10")
        require(job.save(layout(ALL, MiB), "ocean", 20).status == OK, "the job's first save fails")
        site.stop("catalog", *SERVERS)
        shutil.rmtree(site.data("catalog"))
        for host in SERVERS:
            shutil.rmtree(site.data(host))
            site.data(f"{host}.backup").rename(site.data(host))
        start("--format")
        require((said := file.sheaf("recover")).returncode == 0, f"the recovery fails: {said.stderr}")
        saved = job.save(layout(HALF, MiB), "ocean", 40)
    if saved.status != OK:
        verdict(saved.status == CONFLICT, f"the partial save gets {NAMES[saved.status]}: {saved.error}")
    with Job(file, 2, 1) as job:
        read = job.read(layout(ALL, MiB), "ocean", 0, Model().after(ALL, MiB, 30).after(HALF, MiB, 40))
    require(read.status == OK and not read.wrong, f"the restart gives {read}")
verdict(False, "the partial save succeeds, and a restart has half of the job's 40 beside half of the backup's 30")
