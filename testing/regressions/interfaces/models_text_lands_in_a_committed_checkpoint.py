#!/usr/bin/python3
"""Rows 1 and 34: a save that succeeds can be read, and a flat file is one whole checkpoint. A model starts with its standard descriptors
closed, or closes its stdout after a first save. It prints while it saves in the background. Sheaf's files and shared memory take those
numbers, so the text goes into the checkpoint, and the save succeeds. The first way shows only by chance. In the second, the model prints
only while the number is no socket's. CONTROL=1 leaves the descriptors open, and the model prints all the time."""
import shutil

from printing import CLOSED, job
from kit import Folder, NAMES, OK, found_in, require, verdict

WAYS = {"starts closed": ("flat", "ab", {"seconds": 15}),
        "closes stdout": ("segments", "a", {"UNLUCKY": "1", "CLOSES_LATER": "1", "closed": ""})}
found = {}
for way in [*WAYS] * 3:
    if way in found:
        continue
    kind, nodes, trigger = WAYS[way]
    folder = Folder(SHEAF_FORMAT=kind, SHEAF_KEEP="10")
    exits, saves = job(folder, nodes, "background", 4, 1000001, **trigger if CLOSED else {})
    confirmed = {step for step, saved, _, _ in saves if saved == OK}
    require(confirmed or CLOSED, f"the job saved nothing: {exits}")
    spoilt = {step for step in confirmed if any(b"MODEL TEXT" in path.read_bytes() for path in found_in(folder.dir, f"f.sheaf/{step}/*"))}
    if spoilt:
        found[way] = sorted({(step, NAMES[loaded], wrong) for step, _, loaded, wrong in saves if step in spoilt})
    shutil.rmtree(folder.dir)
verdict(not found, f"saves gave OK and have the model's text in them. (Step, its load, wrong cells): {found}" if found
        else "no confirmed save has the model's text in it")
