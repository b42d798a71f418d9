#!/usr/bin/python3
"""Promise 79 and docs/folder.md: "a restart by root or a colleague does not lock the owner out". The owner has put a flat checkpoint of
named arrays into a folder of his own. Root, whose umask is 077, only reads it there. The owner's model must then go on."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

os.umask(0o022)
model = client("examples/arrays.c")
client(KIT / "rank.c")
original = Folder(SHEAF_FORMAT="flat")
require(original.sheaf("run", "-n", 2, "--", model).returncode == 0, "the model does not run")


def owners_run(umask):
    folder = Folder(directory(f"run-{umask:o}", OWNER, 0o755))
    run("cp", "-r", original.dir / "sea.sheaf", folder.dir)
    run("chown", "-R", f"{OWNER}:{OWNER}", folder.dir)
    load = layout([[(0, 8)]], 8)
    os.umask(umask)
    with Job(folder, 1, 1) as job:
        require(job.read(load, "sea").status == OK, "root's restart failed")
        job.leave()
    os.umask(0o022)
    done = attempt(*as_user(OWNER), RELEASE / "sheaf", "run", "-n", 2, "--", model, **folder.env)
    return done.stdout.strip() or done.stderr.splitlines()[0]


require(owners_run(0o022) == "saved step 6", "the control, with the usual umask, failed")
said = owners_run(0o077)
verdict(said == "saved step 6", f"after root has only read, the owner's model says: {said}")
