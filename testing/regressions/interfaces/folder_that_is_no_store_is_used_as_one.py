#!/usr/bin/python3
"""Rows 13 and 86: a model never starts cold by mistake. A job or a command is given a cluster's folder, one of Sheaf's own directories,
or a SHEAF_FROM that is no run's. Each must be refused, and folders that only look like those must work."""
from restarting import check, conclude, model
from kit import INVALID, NOT_COMMITTED, OK, Folder, require

archive, cluster = Folder(), Folder()
theirs = Folder(archive.dir / "run")
require(model(theirs, "out/ocean", 60).status == OK, "the first run did not save")
(cluster.dir / "cluster.toml").touch()
(archive.dir / "latest").symlink_to(theirs.dir / "out/ocean.sheaf/60")

for wrong in cluster.dir, archive.dir / "latest", theirs.dir / "out/ocean.sheaf", theirs.dir / ".sheaf":
    before = sorted(wrong.iterdir())
    check(f"a save to {wrong}", model(Folder(wrong), "ocean", 61).status, INVALID)
    check(f"a start from {wrong}", model(Folder(SHEAF_FROM=str(wrong)), "ocean").status, INVALID)
    check(f"ls in {wrong} fails", Folder(wrong).sheaf("ls").returncode != 0, True)
    check(f"what is in {wrong}", sorted(wrong.iterdir()), before)

above = model(Folder(SHEAF_FROM=str(archive.dir)), "out/ocean")
check("a start from above the run", (above.status, str(theirs.dir) in above.message), (INVALID, True))
check("a new file beside the run's", model(Folder(SHEAF_FROM=str(theirs.dir)), "ice").status, NOT_COMMITTED)

purged = Folder()
(purged.dir / "ocean.sheaf").mkdir()
check("a first save from a purged run", model(Folder(SHEAF_FROM=str(purged.dir)), "ocean", 61).status, INVALID)
check("a run that needs nothing from it", model(Folder(theirs.dir, SHEAF_FROM=str(purged.dir)), "out/ocean")[:2], (OK, 60))

oddly_named = Folder(Folder().dir / "mine.sheaf")
check("saves to a store whose name ends in .sheaf", [model(oddly_named, "ocean", number).status for number in (1, 2)], [OK, OK])
conclude()
