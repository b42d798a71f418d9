#!/usr/bin/python3
"""Row 131: `import` brings back the attributes. jq 1.6 and JavaScript write a whole real below 1e21 as its shortest digits and zeros, with
no point. So they write the usual fill value, float32's 1e20, as 100000002004087730000. After any edit of the list with them the import is
refused, although that text gives back the very number that was saved. With CONTROL=1 the number is as `export` writes it."""
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import SCRATCH, Folder, require, verdict

FILL = 1.0000000200408773e20
written = FILL if os.environ.get("CONTROL") else 100000002004087730000
folder = Folder()
(SCRATCH / "in").write_bytes(bytes(8))
(SCRATCH / "in.sheaf.json").write_text(json.dumps({
    "version": 1, "byte_order": "little", "attributes": {},
    "metadata": {"t": {"dimensions": ["x"], "attributes": {"_FillValue": written}}},
    "arrays": {"t": {"dtype": "float32", "order": "C", "shape": [2], "offset": 0}}}))
done = folder.sheaf("import", SCRATCH / "in", "f")
if done.returncode:
    verdict(False, done.stderr.strip())
require(folder.sheaf("export", "f", SCRATCH / "out").returncode == 0, "the export failed")
found = json.loads((SCRATCH / "out.sheaf.json").read_text())["metadata"]["t"]["attributes"]["_FillValue"]
verdict(found == FILL, f"the fill value came back as {found}")
