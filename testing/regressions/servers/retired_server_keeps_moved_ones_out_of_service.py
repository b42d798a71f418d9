#!/usr/bin/python3
"""Row 160: the guide's recipes to retire and to move servers work, and end in full redundancy.
A cluster has four servers in service, and one that is retired and still runs. The four are moved with their folders, as the guide says.
The retired one was the first to take up maintenance. The cluster must work again once the four have started.
With CONTROL=1 the retired one is stopped too."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from by_hand import CONTROL, Site, hosts
from kit import eventually, found_in, read_or_empty, require, verdict


def last_is_retired(number):
    return "retired = true" * (number == 4)


with Site() as site:
    old, new = hosts("old", 4), hosts("new", 4)
    file = site.file("all", "catalog", [*old, "retired"], last_is_retired)
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, [None] * 4 + ["retired"])
    site.logs("is now the maintenance server", "retired")
    site.start_servers(file, old)
    file.saves("ocean", 1)
    for host in old:
        copies = found_in(site.data(host), "catalog.[01]")
        require(eventually(lambda copies=copies: any("ocean" in read_or_empty(it) for it in copies), 60), f"{host} has no copy")

    site.stop(*old)
    for source, target in zip(old, new, strict=True):
        shutil.copytree(site.data(source), site.data(target))
    if CONTROL:
        site.stop("retired")
    site.file("all", "catalog", [*new, "retired"], last_is_retired)
    site.start_servers(file, new)

    # The guide's longest wait is a minute.
    eventually(lambda: all("server_moved" in site.log(host) for host in new), 70)
    moved = sum("server_moved" in site.log(host) for host in new)
    if moved < len(new):
        verdict(False, f"{moved} of 4 moved servers are in service after 70 s: {site.log('new0').splitlines()[-1]}")
    saved = file.save("ocean", 2)
    verdict(saved.returncode == 0, f"the save says: {saved.stderr.strip() or saved.stdout.strip()}")
