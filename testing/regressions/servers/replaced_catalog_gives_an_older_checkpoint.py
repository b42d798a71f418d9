#!/usr/bin/python3
"""Row 9: the newest readable number is at least the last that succeeded.

The catalog and two of six servers hang. The other four move to new hosts, are recovered on a new catalog, and take checkpoint 2. The three
wake, and a job that has the old cluster file reaches only them. With CONTROL=1 the four keep their hosts, so it reaches those too.
"""
import signal

from by_hand import CONTROL, OK, Site, hosts, shown
from kit import NOT_COMMITTED, found_in, require, verdict

SERVERS, SIZE = hosts("server", 6), 100
with Site() as site:
    old = site.file("old", "former", SERVERS)
    site.start_catalog(old, "former", "--format")
    site.start_servers(old, SERVERS)
    old.saves("ocean", 1, size=SIZE)
    # So small an object is whole on each of its servers. One of those hangs, for the bytes and for the manifest.
    holders = {path.name: host for host in SERVERS for path in found_in(site.data(host), "*.sealed")}
    require(len(holders) == 2, f"the checkpoint's objects are {holders}")
    hung = sorted(SERVERS, key=lambda host: host not in holders.values())[:2]
    site.signal(signal.SIGSTOP, "former", *hung)
    moved = {host: host if CONTROL else f"new-{host}" for host in SERVERS if host not in hung}
    site.stop(*moved)
    for source, target in moved.items():
        site.data(source).rename(site.data(target))
    new = site.file("new", "catalog", [moved.get(host, host) for host in SERVERS])
    site.start_catalog(new, "catalog", "--format")
    site.start_servers(new, [moved.get(host) for host in SERVERS])
    require((recovered := new.sheaf("recover")).returncode == 0, f"the recovery fails: {recovered.stderr}")
    new.saves("ocean", 2, size=SIZE)
    site.signal(signal.SIGCONT, "former", *hung)
    restart = old.restart("ocean", SIZE)
is_stale = restart.status == NOT_COMMITTED or restart.status == OK and restart.number != 2
verdict(not is_stale, f"checkpoint 2 was saved, and a restart gets {shown(restart)}")
