#!/usr/bin/python3
"""Promises 1 and 12, on Lustre, where a directory's sync does nothing. By the time that a save, a close, an export or going back
succeeds, each metadata server of the directory must have been made to commit the new name."""
from pathlib import Path

from name_changes import CHANGES
from trap import HERE, SCRATCH, Folder, read_or_empty, require, shim, verdict


def is_committed(commits: str, server: str, path: Path) -> bool:
    listings = [words[2:] for words in map(str.split, commits.splitlines()) if words[:2] == [server, str(path.parent)]]
    wanted = [f"{path.name}={path.stat().st_ino}"] if path.exists() else []
    return bool(listings) and [entry for entry in listings[-1] if entry.startswith(f"{path.name}=")] == wanted


at_risk = []
for case, change in CHANGES.items():
    folder, log = Folder(SHEAF_FORMAT=change.format), SCRATCH / f"commits-{case}"
    change.prepare(folder)
    change.make(folder, LD_PRELOAD=str(shim(HERE / "lustre.c")), LUSTRE_COMMITS=str(log))
    if not all(is_committed(read_or_empty(log), server, folder.dir / path) for path in change.paths for server in "03"):
        at_risk.append(case)
    require(change.is_made(folder), f"{case} has not made its change")
verdict(not at_risk, f"changes that a power cut could take back: {at_risk}")
