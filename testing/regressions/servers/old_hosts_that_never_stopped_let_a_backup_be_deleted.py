#!/usr/bin/python3
"""Row 81: no restore of a folder that was copied while the cluster was down leads to a deletion.

The servers hang, and are replaced on new hosts. Later a backup is made while the cluster is down. The old hosts wake, and one is started
from its server's folder in that backup, with its old cluster file. The others there have run without a break, so it takes the backup
for a disk that was only away, and deletes it. With CONTROL=1 the others do not wake.
"""
import shutil
import signal

from by_hand import CONTROL, MiB, Site, eventually, hosts, require
from kit import found_in, verdict

OLD, NEW = hosts("old", 5), hosts("new", 5)
with Site() as site:
    def objects(host):
        return {path.name.removeprefix("aside.") for path in found_in(site.data(host), "*.sealed")}
    old, new = site.file("old", "catalog", OLD), site.file("new", "catalog", NEW)
    site.start_catalog(old, "catalog", "--format")
    site.start_servers(old, OLD)
    old.saves("ocean", 1)
    site.signal(signal.SIGSTOP, *OLD)
    for source, copy in zip(OLD, NEW, strict=False):
        shutil.copytree(site.data(source), site.data(copy))
    site.start_servers(new, NEW)
    require(eventually(lambda: all("server_moved" in site.log(host) for host in NEW), 60), "the servers do not move")
    new.saves("ocean", 2, 3, size=16 * MiB)
    site.stop("catalog", *NEW)
    shutil.copytree(site.data("new0"), site.data("backup"))
    require(objects("backup"), "the backup is empty")
    site.start_catalog(new, "catalog")
    site.start_servers(new, NEW)
    new.saves("ocean", 4, 5)

    site.stop("old0")
    shutil.rmtree(site.data("old0"))
    shutil.copytree(site.data("backup"), site.data("old0"))
    if not CONTROL:
        site.signal(signal.SIGCONT, *OLD[1:])
    site.start_servers(old, OLD[:1])
    eventually(lambda: not objects("old0"), 45)
    site.stop("old0")
    gone, count = objects("backup") - objects("old0"), len(objects("backup"))
verdict(not gone, f"{len(gone)} of the restored folder's {count} objects are deleted")
