#!/usr/bin/python3
"""Row 22: every call ends. A model of one rank starts with its standard descriptors closed, prints nothing itself, and has SHEAF_LOG=info.
Descriptor 2 becomes one of Sheaf's own, and Sheaf logs to it. CONTROL=1 leaves the descriptors open."""

from printing import job
from kit import Folder, OK, verdict

exits, saves = job(Folder(SHEAF_LATENESS="10"), "a", "wait", 2, 1000, seconds=70, QUIET="1", SHEAF_LOG="info")
verdict(
    (exits, saves) == ([0], [(1, OK, OK, 0), (2, OK, OK, 0)]),
    "it had not ended after 70 s" if exits == [-9] else f"exit {exits}, saves {saves}",
)
