#!/usr/bin/python3
"""Import is the reverse of export, from a folder to servers too. The list of arrays beside an exported file must never be taken for that of other
bytes, and a user's own file at that name must be left alone."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *

model, folder = client("examples/arrays.c"), Folder()
out, listed = SCRATCH / "out", SCRATCH / "out.sheaf.json"
require(folder.sheaf("run", "-n", 2, "--", model).stdout.strip() == "saved step 3", "the model does not run")


def arrays(store, file):
    return json.loads(store.sheaf("ls", file, "--json").stdout)["files"][0]["checkpoints"][-1].get("arrays")


held = {}
folder.sheaf("export", "sea", out)
with Cluster(servers=3, aggregators=0) as cluster:
    cluster.sheaf("import", out, "sea", "--checkpoint", 3)
    held["a restart on servers"] = cluster.sheaf("run", "-n", 2, "--", model).stdout.strip() == "saved step 6"

(SCRATCH / "bytes").write_bytes(bytes(out.stat().st_size))
folder.sheaf("import", SCRATCH / "bytes", "plain")
folder.sheaf("export", "plain", out)
folder.sheaf("import", out, "again")
held["plain bytes exported over arrays"] = not arrays(folder, "again")

folder.sheaf("export", "sea", out)
os.truncate(out, 8)
held["a file that is cut short"] = folder.sheaf("import", out, "short").returncode != 0

listed.write_text("my notes")
held["a user's file"] = folder.sheaf("export", "sea", out).returncode != 0 and (listed.read_text(), out.stat().st_size) == ("my notes", 8)
verdict(all(held.values()), f"wrong: {[case for case, holds in held.items() if not holds]}")
