#!/usr/bin/python3
"""Rows 29 and 164: a catalog that lacks a save is refused, and `sheaf recover` finds all that was saved.

The cluster loses its catalog, is recovered, and takes a save. All servers and the catalog then start from disks that are older than
that recovery, one server late. The real disks are put back one at a time. With CONTROL=1 there was no recovery between the two sets.
"""
import re
import shutil
import time

from by_hand import CONTROL, Site, hosts, shown
from kit import OK, eventually, found_in, read_or_empty, require, verdict

SERVERS = hosts("server-", 4)
with Site() as site:
    def start_all(*flags):
        site.start_catalog(file, "catalog", *flags)
        site.start_servers(file, SERVERS)

    def have_all_copy(name):
        def has_copy(host):
            return any(name in read_or_empty(path) for path in found_in(site.data(host), "catalog.[01]"))
        file.saves(name, 1)
        require(eventually(lambda: all(map(has_copy, SERVERS)), 60), f"some server does not hear of {name}")

    file = site.file("file", "catalog", SERVERS)
    start_all("--format")
    have_all_copy("ocean")
    site.stop("catalog", *SERVERS)
    for host in "catalog", *SERVERS:
        shutil.copytree(site.data(host), site.data(f"old-{host}"))
    if CONTROL:
        start_all()
    else:
        shutil.rmtree(site.data("catalog"))
        start_all("--format")
        require((recovered := file.sheaf("recover")).returncode == 0, f"the first recovery fails: {recovered.stderr}")
    file.saves("ocean", 2)
    have_all_copy("glacier")
    site.stop("catalog", *SERVERS)
    for host in "catalog", *SERVERS:
        site.data(host).rename(site.data(f"real-{host}"))
        site.data(f"old-{host}").rename(site.data(host))
    # A catalog that is verified without one server begins a generation, whose number is the date. That must pass the recovery's.
    time.sleep(3)
    site.start_catalog(file, "catalog")
    site.start_servers(file, SERVERS[:-1])
    file.saves("tundra", 1)
    site.start(SERVERS[-1], file, "server", "--id", len(SERVERS) - 1)
    have_all_copy("desert")

    for number, host in enumerate(SERVERS):
        site.stop(host)
        shutil.rmtree(site.data(host))
        site.data(f"real-{host}").rename(site.data(host))
        (site.dir / f"{host}.log").unlink()
        site.start(host, file, "server", "--id", number)
        require(eventually(lambda host=host: re.search("ROLLED BACK|set_aside", site.log(host)), 60), f"{host} does not react")
    recovered = file.sheaf("recover")
    if recovered.returncode != 0:
        verdict("--without" in recovered.stderr, f"the recovery is refused: {recovered.stderr}")
    restart = file.restart("ocean")
verdict(restart[:3] == (OK, 2, 0), f"checkpoint 2 was saved, and after a recovery a restart gets {shown(restart)}")
