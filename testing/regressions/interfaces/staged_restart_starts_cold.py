#!/usr/bin/python3
"""A model never starts cold by mistake. A workflow puts the last run's restart in a new run's folder: it copies or links the flat file,
or links a directory. The model must be told what to do, and never that there is no checkpoint, or that one is damaged."""
import os
import shutil

from restarting import check, conclude, kept, model
from kit import CONFLICT, INVALID, NOT_COMMITTED, OK, SCRATCH, Folder, require

old = Folder(SHEAF_FORMAT="flat")
require(model(old, "ocean", 60).status == OK, "the first run did not save")


def check_refusal(what, folder, words, status, advice):
    answer = model(folder, *words)
    check(what, (answer.status, advice in answer.message), (status, True))
    for command, *more in [["ls"], ["verify"], ["export", SCRATCH / "out"]]:
        done = folder.sheaf(command, words[0], *more)
        check(f"{what}: {command} names {advice}", advice in done.stdout + done.stderr, True)


for stage in shutil.copy, os.symlink:
    new = Folder()
    for name in "ocean", "ocean.sheaf.json":
        stage(old.dir / name, new.dir / name)
    check_refusal(stage.__name__, new, ["ocean"], CONFLICT, "sheaf import")
    check_refusal(f"{stage.__name__} in SHEAF_FROM", Folder(SHEAF_FROM=str(new.dir)), ["ocean"], CONFLICT, "sheaf import")
    new.sheaf("import", new.dir / "ocean", "ocean")
    check("after the import", model(new, "ocean")[:2], (OK, 60))

for target, link, words in [("ocean.sheaf", "ocean.sheaf", ["ocean"]), ("ocean.sheaf", "ocean.sheaf", ["ocean", 61]),
                            ("ocean.sheaf/60", "ocean.sheaf/60", ["ocean"]), ("purged", "ocean.sheaf", ["ocean"]),
                            (".", "INPUT", ["INPUT/ocean"]), (".", "RESTART", ["RESTART/ocean", 61])]:
    new = Folder()
    (new.dir / link).parent.mkdir(exist_ok=True)
    (new.dir / link).symlink_to(old.dir / target)
    check_refusal(f"a link at {link}, {words}", new, words, INVALID, "SHEAF_FROM")
check("the first run's folder", kept(old), {"ocean": [60]})

first = Folder()
(first.dir / "ocean").touch(0o755)
(first.dir / "land").symlink_to("ocean")
(first.dir / "ice").mkdir()
for name in "ocean", "land", "ice":
    check(f"a first run beside the program or directory {name}", model(first, name).status, NOT_COMMITTED)
conclude()
