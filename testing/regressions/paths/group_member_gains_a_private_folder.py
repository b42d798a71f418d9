#!/usr/bin/python3
"""Security. As group_member_gains_a_private_file.py, but what the member renames to sheaf-incomplete is a private folder.
It needs root, to play two users."""
from rig import *

shared, gates = folder(), folder()
(shared / "keys").mkdir()
(shared / "keys/token").write_text("secret")
for path, mode in [(shared, 0o2775), (shared / "keys", 0o700), (shared / "keys/token", 0o644), (gates, 0o700)]:
    give(path, mode)
require(attempt(*as_user(MEMBER), "cat", shared / "keys/token").returncode != 0, "the member can read the file anyway")
preload = f"{copy_of_layer()}:{shim(HERE / 'trip.c')}"
job = Mpi("mpich", 1, shared, "open,0,world,wc,rst put,0,a,0,8 close,0", before=as_user(OWNER), LD_PRELOAD=preload,
          TRIP=f"mkdir 0 {gates}/gate *sheaf-incomplete")
reaches(gates / "gate")
run(*as_user(MEMBER), "sh", "-c", f"cd {shared} && mv sheaf-incomplete aside && mv keys sheaf-incomplete")
(gates / "gate").touch()
job.wait()
read = attempt(*as_user(MEMBER), "cat", shared / "sheaf-incomplete/token").stdout
verdict(read != "secret", f"the folder's mode was 0700 and is {(shared / 'sheaf-incomplete').stat().st_mode & 0o7777:04o}. The member read {read!r}")
