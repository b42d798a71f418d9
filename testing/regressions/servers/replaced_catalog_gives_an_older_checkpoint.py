#!/usr/bin/python3
"""Row 9: the newest readable number is at least the last that succeeded.

The catalog and two of six servers hang. The other four move to new hosts, are recovered on a new catalog, and take checkpoint 2. The three
wake, and a job that has the old cluster file reaches only them. So do `ls`, `export` and `mount`. None may take checkpoint 1 for the
newest, but a read of that number still works. With CONTROL=1 the four keep their hosts, so it reaches those too.
"""
import json
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

from by_hand import CONTROL, OK, Site, hosts, shown
from kit import NOT_COMMITTED, RELEASE, SCRATCH, Job, eventually, found_in, image, layout, new_name, require, verdict

SERVERS, SIZE = hosts("server", 6), 100


def exported(file, *flags):
    """The checkpoint whose bytes an export gives, if it succeeds."""
    if file.sheaf("export", "ocean", out := SCRATCH / new_name(), *flags).returncode:
        return None
    return next(number for number in (1, 2) if out.read_bytes() == image(SIZE, number))


def listed(file, *name):
    done = file.sheaf("ls", *name, "--json")
    return None if done.returncode else max(one["number"] for one in json.loads(done.stdout)["files"][0]["checkpoints"])


def mounted(file):
    """The checkpoint that a mount shows, unless it ends with an error."""
    (place := SCRATCH / new_name()).mkdir()
    mount = subprocess.Popen([RELEASE / "sheaf", "mount", place], env=os.environ | file.env, stderr=subprocess.DEVNULL)
    try:
        eventually(lambda: mount.poll() is not None or place.is_mount(), 120)
        return int(os.getxattr(place / "ocean", "user.sheaf.checkpoint"))
    except OSError:
        return None
    finally:
        mount.terminate()
        mount.wait()


def read_by_number(file):
    with Job(file, 1, 1) as job:
        return job.read(layout([[(0, SIZE)]], SIZE), "ocean", 1) if job.joined.status == OK else job.joined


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
    with ThreadPoolExecutor(5) as pool:
        looks = {"ls": pool.submit(listed, old), "ls ocean": pool.submit(listed, old, "ocean"),
                 "export": pool.submit(exported, old), "mount": pool.submit(mounted, old)}
        restart = old.restart("ocean", SIZE)
    by_number = None if CONTROL else (read_by_number(old)[:3], exported(old, "--checkpoint", 1))
if stale := [name for name, look in looks.items() if look.result() == 1]:
    verdict(False, f"checkpoint 2 was saved, and {stale} take 1 for the newest. A restart gets {shown(restart)}")
if by_number not in (None, ((OK, 1, 0), 1)):
    verdict(False, f"a read and an export of checkpoint 1 give {by_number}")
is_stale = restart.status == NOT_COMMITTED or restart.status == OK and restart.number != 2
verdict(not is_stale, f"checkpoint 2 was saved, and a restart gets {shown(restart)}")
