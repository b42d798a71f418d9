#!/usr/bin/python3
"""Rows 82, 31 and 29: a replaced server has no say, even while nobody contradicts it.

The servers move to new hosts, where two of them share a rack. While those are down, the old hosts boot with their old file. They take
their numbers back, and put back the old list of failure domains. `sheaf recover` with the old file finds nothing wrong.
With CONTROL=1 the old hosts stay off.
"""
import re
import shutil

from by_hand import CONTROL, Site, hosts, shown
from kit import OK, eventually, require, verdict

OLD, NEW = hosts("old", 5), hosts("new", 5)
with Site() as site:
    def deeds():
        return set(re.findall('event="(server_moved|maintenance_owner|servers_changed)"', site.log(*OLD)))
    old = site.file("old", "catalog", OLD)
    new = site.file("new", "catalog", NEW, lambda number: f'failure_domain = "rack{max(number, 1)}"')
    site.start_catalog(old, "catalog", "--format")
    site.start_servers(old, OLD)
    old.saves("ocean", 1)
    site.stop(*OLD)
    for source, copy in zip(OLD, NEW, strict=True):
        shutil.copytree(site.data(source), site.data(copy))
        (site.dir / f"{source}.log").unlink()
    site.start_servers(new, NEW)
    require(eventually(lambda: all("server_moved" in site.log(host) for host in NEW), 60), "the servers do not move")
    require(eventually(lambda: "servers_changed" in site.log(*NEW), 60), "the list does not change")
    new.saves("ocean", 2)
    site.stop(*NEW)

    if not CONTROL:
        site.start_servers(old, OLD)
        eventually(lambda: "servers_changed" in deeds() or all("sheaf recover" in site.log(host) for host in OLD), 40)
    accepted = [words for words in [[], ["--without", "4"]] if old.sheaf("recover", *words).returncode == 0]
    done = deeds()
    site.start_servers(new, NEW)
    have_ended = CONTROL or eventually(lambda: all(site.running[host].poll() is not None for host in OLD), 30)
    restart = new.restart("ocean")
verdict(
    not done and not accepted and have_ended and (restart.status, restart.number) == (OK, 2),
    f"the old hosts have logged {sorted(done)}, and {'end' if have_ended else 'run on'} beside the real ones. {len(accepted)} recoveries "
    f"with the old file succeed, and a restart gets {shown(restart)}",
)
