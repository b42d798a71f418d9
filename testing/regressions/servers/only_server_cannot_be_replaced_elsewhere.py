#!/usr/bin/python3
"""Row 160: a dead server is replaced by an empty one at another address, even if it was the cluster's only one."""
from by_hand import Site
from kit import eventually, require, verdict

with Site() as site:
    file = site.file("file", "catalog", ["old"])
    site.start_catalog(file, "catalog", "--format")
    site.start_servers(file, ["old"])
    # One server is too few for a save, but not for a change of the catalog.
    require(eventually(lambda: file.sheaf("keep", 3).returncode == 0, 60), "the cluster does not start")
    site.stop("old")
    file = site.file("file", "catalog", ["new"])
    site.start_servers(file, ["new"])
    is_changed = eventually(lambda: file.sheaf("keep", 4).returncode == 0, 100)
    verdict(is_changed, "it is in service" if is_changed else f"it confirms nothing: {site.log('new')[-300:]}")
