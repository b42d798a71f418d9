#!/usr/bin/python3
"""Promise 79: a folder's permissions alone say who reads. A user saves run/sea, where run is a project's directory of mode 2770. His job is root of a
user namespace that also maps 65,536 subordinate ids, as rootless Podman and Docker do. There 65534 stands for all who are not mapped, and is also a
real id. Outside the container he and his colleague must be able to export the checkpoint. In the control the job has no such namespace."""
import sys

sys.dont_write_bytecode = True
from rootless import *

load = small_load()


def shut_out(prefix):
    folder = Folder(directory(uuid.uuid4().hex[:6], OWNER, 0o755))
    project, out = directory(f"{folder.dir.name}/run", COLLEAGUE, 0o770), directory(uuid.uuid4().hex[:6], 0, 0o777)
    os.chown(project, COLLEAGUE, TEAM), project.chmod(0o2770)
    saved = save(folder, load, "run/sea", 1, wrap=lambda rank: prefix)
    require(saved.status == OK, f"the save: {saved.error}")
    found = (project / "sea.sheaf/1").stat()
    users = [uid for uid in (OWNER, COLLEAGUE) if attempt(*member(uid), RELEASE / "sheaf", "export", "run/sea", out / str(uid), **folder.env).returncode]
    return users, f"its directory has the owner {found.st_uid}, the group {found.st_gid} and the mode {found.st_mode & 0o7777:o}"


require(not shut_out(member(OWNER))[0], "the control failed")
with container() as prefix:
    users, rights = shut_out(prefix)
verdict(not users, f"the users who cannot export the checkpoint that {OWNER} has saved: {users}; {rights}")
