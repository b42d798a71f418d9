#!/usr/bin/python3
"""Rows 72 and 66: import is the reverse of export. A list of arrays has a seed above 2^63 as an attribute, which a save refuses as INVALID.
The import must keep it or fail. It rounds it to a real in silence, with the other integers of its list. CONTROL=1 gives one below 2^63."""
import json
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import Folder, SCRATCH, require, verdict  # noqa: E402

seeds = [2**63 - 1 if os.environ.get("CONTROL") else 2**63 + 12345, 2**53 + 1]
folder = Folder()
(SCRATCH / "in").write_bytes(bytes(8))
(SCRATCH / "in.sheaf.json").write_text(json.dumps({
    "version": 1, "byte_order": "little", "metadata": {}, "attributes": {"seeds": seeds},
    "arrays": {"step": {"dtype": "int64", "order": "C", "shape": [], "offset": 0}}}))
done = folder.sheaf("import", SCRATCH / "in", "f")
if done.returncode:
    require("in.sheaf.json" in done.stderr and not os.environ.get("CONTROL"), done.stderr)
    verdict(True, "the import is refused")
require(folder.sheaf("export", "f", SCRATCH / "out").returncode == 0, "the export failed")
found = json.loads((SCRATCH / "out.sheaf.json").read_text())["attributes"]["seeds"]
verdict(found == seeds, f"{seeds} came back as {found}")
