#!/usr/bin/python3
"""Promise 31, and docs/deploy.md: a host that has been replaced has no say, and its server ends when it hears from the others.

The servers' room goes dark. The operator restores a backup on other hosts as the guide says, and jobs save again. Then the old hosts boot.
They are a quorum with a change that the backup lacks, so they mark the catalog as lost, and every call fails. `sheaf recover` does not help
while they run. With CONTROL=1 only three of the five return.
"""
import shutil

from by_hand import CONTROL, Site, hosts
from kit import eventually, require, verdict

OLD, NEW = hosts("old", 5), hosts("new", 5)
with Site() as site:
    old, new = site.file("old", "catalog", OLD), site.file("new", "catalog", NEW)
    site.start_catalog(old, "catalog", "--format")
    site.start_servers(old, OLD)
    old.saves("ocean", 1)
    site.stop(*OLD, "catalog")
    for source, backup in zip(OLD, NEW, strict=True):
        shutil.copytree(site.data(source), site.data(backup))
    site.start_catalog(old, "catalog")
    site.start_servers(old, OLD)
    old.saves("ocean", 2)

    site.stop(*OLD, "catalog")
    shutil.rmtree(site.data("catalog"))
    site.start_catalog(new, "catalog", "--format")
    site.start_servers(new, NEW)
    require((recovered := new.sheaf("recover")).returncode == 0, f"the recovery fails: {recovered.stderr}")
    new.saves("ocean", 3, 4)

    returned = OLD[:3] if CONTROL else OLD
    site.start_servers(old, returned)

    def have_ended():
        return all(site.running[host].poll() is not None for host in returned)

    def have_reacted():
        return "catalog_outdated" in site.log(*returned) or all("does not have this process" in site.log(host) for host in returned)

    require(eventually(lambda: have_ended() or have_reacted(), 90), "the old hosts do not reach the catalog")
    first = new.save("ocean", 5)
    if first.returncode == 0:
        verdict(True, "the restored cluster goes on saving")
    recovery = new.sheaf("recover")
    is_stopped_again = eventually(lambda: "LOST OR ROLLED BACK" in str(new.kept()), 20)
    verdict(False, f"the save fails: {first.stderr.strip()} A recovery exits with {recovery.returncode}; again: {is_stopped_again}")
