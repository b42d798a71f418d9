#!/usr/bin/python3
"""Promise 79: a folder's permissions alone say who writes. A user saves `run/f`, where `run` is a colleague's directory that their group may
write. His job runs in a user namespace that maps only himself, as in a rootless container. He can make files in `run`, so the save must
succeed. In the control the job has no such namespace."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kit"))
from kit import *
from common import *

COLLEAGUE, TEAM = 47003, 47100
require_root("play other users")
os.umask(0o002)
load = small_load()
USER = ["setpriv", f"--reuid={COLLEAGUE}", f"--regid={COLLEAGUE}", f"--groups={TEAM}"]
CONTAINER = ["unshare", "--user", "--map-current-user"]
if attempt(*USER, *CONTAINER, "true").returncode:
    print("skipped: users may not make user namespaces", flush=True)
    sys.exit(77)


def save(prefix, format):
    top = directory(new_name(), COLLEAGUE, 0o755)
    shared = directory(f"{top.name}/run", OWNER, 0o775)
    os.chown(shared, OWNER, TEAM)
    shared.chmod(0o2775)
    run(*prefix, "touch", shared / "proof")
    with Job(Folder(top, SHEAF_FORMAT=format), 2, wrap=lambda rank: prefix) as job:
        require(job.joined.status == OK, f"the join: {job.joined.error}")
        saved = job.save(load, "run/f", 1)
        job.leave()
    return saved


require(save(USER, "segments").status == OK, "the control failed")
found = {format: save(USER + CONTAINER, format) for format in ("segments", "flat")}
verdict(all(it.status == OK for it in found.values()), {format: (NAMES[it.status], it.seconds, it.error) for format, it in found.items()})
