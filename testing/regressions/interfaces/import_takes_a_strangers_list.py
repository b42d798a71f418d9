#!/usr/bin/python3
"""Another user has no say in a checkpoint. In a sticky directory he puts a list of arrays beside the owner's file, which he cannot change.
An import must not give the bytes his names and types."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

stranger, folder, shared = as_user(STRANGER), Folder(), directory("tmp", 0, 0o1777)
run(RELEASE / "sheaf", "run", "-n", 2, "--", client("examples/arrays.c"), **folder.env)
run(RELEASE / "sheaf", "export", "sea", SCRATCH / "his", **folder.env)
(SCRATCH / "his.sheaf.json").chmod(0o644)
(shared / "mine").write_bytes(bytes((SCRATCH / "his").stat().st_size))
run(*stranger, "cp", SCRATCH / "his.sheaf.json", shared / "mine.sheaf.json")
done = folder.sheaf("import", shared / "mine", "mine")
if done.returncode:
    verdict(str(STRANGER) in done.stderr, done.stderr.strip())
arrays = json.loads(folder.sheaf("ls", "mine", "--json").stdout)["files"][0]["checkpoints"][-1].get("arrays")
verdict(not arrays, f"the checkpoint has the arrays {arrays}")
